package dev.firth.standin;

import static dev.firth.standin.Stores.body;
import static dev.firth.standin.Stores.noise;
import static dev.firth.standin.Stores.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.PutResult;
import dev.firth.store.Store;
import dev.firth.store.StoreProbe;
import dev.firth.store.s3.S3Store;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** What every store must do. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
abstract class StoreContract {
  abstract Store store();

  @Test
  void readsWhatWasPut() {
    assertThat(store().get("plain").join()).isEmpty();
    store().put("plain", body("one")).join();
    store().put("empty", body("")).join();
    assertThat(text(store(), "plain")).contains("one");
    assertThat(text(store(), "empty")).contains("");
  }

  @Test
  void cutsRangesAtTheEnds() {
    store().put("digits", body("0123456789")).join();
    store().put("no-digits", body("")).join();
    assertRange("digits", 2, 3, "234", 10);
    assertRange("digits", 8, 100, "89", 10);
    assertRange("digits", 10, 5, "", 10);
    assertRange("digits", 4, 0, "", 10);
    assertRange("digits", -3, 3, "789", 10);
    assertRange("digits", -4, 2, "67", 10);
    assertRange("digits", -50, 50, "0123456789", 10);
    assertRange("no-digits", 0, 5, "", 0);
    assertRange("no-digits", -5, 5, "", 0);
    assertThat(store().getRange("nothing", 0, 5).join()).isEmpty();
  }

  @Test
  void copiesOnlyTheVersionNamed() {
    for (int size : List.of(0, 1, 2, 3, 5_000_003)) {
      String from = "a source+%é/" + size;
      byte[] bytes = Stores.noise(size, size);
      store().put(from, Unpooled.wrappedBuffer(bytes)).join();
      String etag = store().get(from).join().orElseThrow().etag();

      assertThat(store().copy(from, etag, size, "copy/" + size).join()).isTrue();
      store().put(from, body("other")).join();
      assertThat(store().copy(from, etag, size, "late").join()).isFalse();
      store().delete(List.of(from)).join();
      assertThat(store().copy(from, etag, size, "late").join()).isFalse();

      assertThat(store().get("copy/" + size).join().orElseThrow().bytes()).isEqualTo(bytes);
    }
    assertThat(store().get("late").join()).isEmpty();
  }

  @Test
  void copiesInParts() {
    byte[] bytes = Stores.noise(11_000_000, 11_000_000);
    store().put("long", Unpooled.wrappedBuffer(bytes)).join();
    String etag = store().get("long").join().orElseThrow().etag();
    Function<String, Boolean> copy =
        to ->
            (store() instanceof S3Store s3
                    ? s3.copy("long", etag, bytes.length, to, 5 << 20)
                    : store().copy("long", etag, bytes.length, to))
                .join();

    assertThat(copy.apply("joined")).isTrue();
    store().put("long", Unpooled.wrappedBuffer(new byte[bytes.length])).join();
    assertThat(copy.apply("mixed")).isFalse();

    assertThat(store().get("joined").join().orElseThrow().bytes()).isEqualTo(bytes);
    assertThat(store().get("mixed").join()).isEmpty();
  }

  @Test
  void refreshesOnlyWhatChanged() {
    store().put("watched", body("one")).join();
    Blob known = store().get("watched").join().orElseThrow();
    assertThat(store().refresh("watched", known).join()).containsSame(known);
    store().put("watched", body("two")).join();
    assertThat(store().refresh("watched", known).join().orElseThrow().bytes())
        .asString(UTF_8)
        .isEqualTo("two");
    store().delete(List.of("watched")).join();
    assertThat(store().refresh("watched", known).join()).isEmpty();
  }

  @Test
  void swapsOnlyTheVersionNamed() {
    String first = win("head", null, "one");
    assertThat(store().putIf("head", null, body("x")).join()).isEqualTo(new PutResult.Lost());
    String second = win("head", first, "two");
    assertThat(store().putIf("head", first, body("x")).join()).isEqualTo(new PutResult.Lost());
    assertThat(store().get("head").join().orElseThrow().etag()).isEqualTo(second);
    assertThat(win("head", second, "one")).as("an ETag is a content hash").isEqualTo(first);
  }

  /** A store may answer, and hang up, long before it has read the body. */
  @Test
  void aLargePutThatMeetsASealIsLost() {
    win("slot", null, "seal");
    ByteBuf segment = Unpooled.wrappedBuffer(noise(4, 30_000_000));
    for (int round = 0; round < 5; round++) {
      assertThat(store().putIf("slot", null, segment).join()).isEqualTo(new PutResult.Lost());
    }
  }

  @Test
  void racesHaveOneWinner() {
    String etag = null;
    for (int round = 0; round < 10; round++) {
      String expected = etag;
      String prefix = round + "-";
      List<PutResult> results =
          Futures.map(numbers(16), n -> store().putIf("race", expected, body(prefix + n))).join();
      List<Integer> winners =
          numbers(16).stream().filter(n -> results.get(n) instanceof PutResult.Won).toList();
      assertThat(winners).hasSize(1);
      assertThat(text(store(), "race")).contains(prefix + winners.getFirst());
      etag = ((PutResult.Won) results.get(winners.getFirst())).etag();
    }
  }

  @Test
  void keepsAwkwardKeys() {
    List<String> keys =
        Stream.of("a b", "a+b", "a%2Fb", "q?x=1&y#z", "<&>\"'", "semi;colon=~*", "ünï/漢字😀")
            .map(name -> "odd +/" + name)
            .toList();
    keys.forEach(key -> store().put(key, body(key)).join());
    keys.forEach(key -> assertThat(text(store(), key)).contains(key));
    assertThat(store().list("odd +/", "").join())
        .extracting(Listed::key)
        .containsExactlyElementsOf(keys.stream().sorted().toList());
    store().delete(keys).join();
    assertThat(store().list("odd +/", "").join()).isEmpty();
  }

  @Test
  void listsInPagesAndDeletesInBatches() {
    List<String> keys = numbers(Store.PAGE + 5).stream().map("many/%04d"::formatted).toList();
    Futures.each(keys, key -> store().put(key, body("abc"))).join();
    store().put("many0", body("")).join();
    List<Listed> page = store().list("many/", "").join();
    assertThat(page).extracting(Listed::key).isEqualTo(keys.subList(0, Store.PAGE));
    assertThat(page.getFirst().size()).isEqualTo(3);
    assertThat(page.getFirst().modifiedMs())
        .isBetween(System.currentTimeMillis() - 600_000, System.currentTimeMillis());
    List<String> rest = keys.subList(Store.PAGE, keys.size());
    assertThat(store().list("many/", page.getLast().key()).join())
        .extracting(Listed::key)
        .isEqualTo(rest);
    store().delete(keys.subList(0, Store.PAGE)).join();
    store().delete(List.of("never-there")).join();
    assertThat(store().list("many/", "").join()).extracting(Listed::key).isEqualTo(rest);
  }

  @Test
  void putsAComposedBodyAndLetsGoOfIt() {
    byte[] bytes = noise(1, 1500 * 9001);
    CompositeByteBuf segment = Unpooled.compositeBuffer(Integer.MAX_VALUE);
    for (int i = 0; i < 1500; i++) {
      ByteBuf slice = i % 100 == 0 ? Unpooled.buffer(9001) : Unpooled.directBuffer(9001);
      segment.addComponent(true, slice.writeBytes(bytes, i * 9001, 9001));
    }
    segment.skipBytes(7);
    store().put("segment", segment).join();
    assertThat(segment.readerIndex()).isEqualTo(7);
    assertThat(segment.release()).isTrue();
    assertThat(ByteBuffer.wrap(store().get("segment").join().orElseThrow().bytes()))
        .isEqualTo(ByteBuffer.wrap(bytes, 7, bytes.length - 7));
  }

  @Test
  void passesTheProbe() throws Exception {
    try (ThreadLoop loop = new ThreadLoop()) {
      assertThat(loop.call(() -> StoreProbe.check(loop, store())))
          .succeedsWithin(Duration.ofMinutes(1));
      Stores.eventually(() -> store().list("probes/", "").join().isEmpty());
    }
  }

  @Test
  void onceProbedItLetsNoSwapCreateAnObject() throws Exception {
    passesTheProbe();
    String etag = win("lost", win("lost", null, "first"), "second");
    store().delete(List.of("lost")).join();
    assertThat(store().putIf("lost", etag, body("third")).join()).isEqualTo(new PutResult.Lost());
    assertThat(store().get("lost").join()).isEmpty();
  }

  private String win(String key, String etag, String text) {
    return ((PutResult.Won) store().putIf(key, etag, body(text)).join()).etag();
  }

  private void assertRange(String key, long offset, int length, String expected, long size) {
    Blob blob = store().getRange(key, offset, length).join().orElseThrow();
    assertThat(blob.bytes()).asString(UTF_8).isEqualTo(expected);
    assertThat(blob.objectSize()).isEqualTo(size);
    assertThat(blob.etag()).isEqualTo(store().get(key).join().orElseThrow().etag());
  }

  private static List<Integer> numbers(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
