package dev.firth.standin;

import static dev.firth.standin.Stores.body;
import static dev.firth.standin.Stores.text;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.store.Listed;
import dev.firth.store.PutResult;
import dev.firth.store.StoreException;
import dev.firth.store.s3.Layout;
import dev.firth.store.s3.S3Store;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

@Timeout(60)
@Tag("slow")
class GroupTest {
  @TempDir Path directory;
  private List<URI> peers;
  private Layout layout;
  private final Map<Integer, StandIn> running = new TreeMap<>();
  private S3Store store;

  @BeforeEach
  void start() throws IOException {
    peers = Stores.freeEndpoints(3);
    layout = new Layout(peers, Pattern.compile(StandInSettings.TOGETHER));
    Stores.startGroup(directory, peers).forEach(process -> running.put(running.size(), process));
    store = Stores.client(running.get(0));
  }

  @AfterEach
  void stop() throws IOException {
    store.close();
    for (StandIn process : running.values()) {
      process.close();
    }
  }

  @Test
  void theClientGoesStraightToTheHolderFromItsFirstPut() throws Exception {
    String key = keyOn(1);
    store.put(key, body("one")).join();
    assertThat(survivesLossOfFront(key)).isTrue();
  }

  @Test
  void foldersWithTheSameNamedPartShareAProcess() {
    Pattern together = Pattern.compile("(from|to)/(?<by>[0-9]+)/|plain/");
    Layout wide = new Layout(Collections.nCopies(64, peers.getFirst()), together);
    List<Integer> from =
        IntStream.range(0, 20).mapToObj(n -> wide.holder("from/" + n + "/a")).toList();
    List<Integer> to = IntStream.range(0, 20).mapToObj(n -> wide.holder("to/" + n + "/b")).toList();
    assertThat(to).isEqualTo(from);
    assertThat(from.stream().distinct()).hasSizeGreaterThan(10);
    assertThat(wide.holderOfAll("plain/")).contains(wide.holder("plain/a"));
  }

  /** A process that is not yet admitted answers 503, but gives out the layout all the same. */
  @Test
  void aClientThatLearnsTheLayoutBeforeTheStoreServesCanWriteOnceItDoes() throws Exception {
    for (int index = 0; index < peers.size(); index++) {
      running.remove(index).close();
    }
    var _ = restart(0, "p0");
    String key = keyOn(1);
    String holder = peers.get(1).toString();
    Stores.eventually(
        () ->
            store.putIf(key, null, body("early")).join() instanceof PutResult.Unknown(String why, _)
                && why.startsWith(holder));
    var _ = restart(2, "p2");
    restart(1, "p1").join();
    assertThat(store.putIf(key, null, body("one")).join()).isInstanceOf(PutResult.Won.class);
  }

  @Test
  void aMissingProcessIsAnErrorAndNeverAnAbsence() throws IOException {
    running.remove(1).close();
    assertThatThrownBy(() -> store.get(keyOn(1)).join()).hasCauseInstanceOf(StoreException.class);
    assertThatThrownBy(() -> store.list("", "").join()).hasCauseInstanceOf(StoreException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cluster/holdings/%d/", "cluster/letters/%d/"})
  void aFolderThatIsKeptTogetherIsListedByItsHolderAlone(String name) throws IOException {
    String folder = nameOn(0, name);
    List<String> keys = IntStream.range(0, 10).mapToObj(n -> folder + n).toList();
    keys.forEach(key -> store.put(key, body("")).join());
    running.remove(1).close();
    running.remove(2).close();
    assertThat(store.list(folder, "").join()).extracting(Listed::key).isEqualTo(keys);
  }

  @Test
  void aPrefixsHolderHoldsEveryKeyUnderIt() {
    List<String> names = List.of("tables", "joining", "meta", "ids", "holdings", "x");
    SplittableRandom random = new SplittableRandom(1);
    int held = 0;
    for (int round = 0; round < 10_000; round++) {
      String key = String.join("/", random.ints(5, 0, names.size()).mapToObj(names::get).toList());
      Optional<Integer> holder = layout.holderOfAll(key.substring(0, random.nextInt(key.length())));
      if (holder.isPresent()) {
        assertThat(holder).as(key).contains(layout.holder(key));
        held++;
      }
    }
    assertThat(held).isPositive();
  }

  @Test
  void numberedKeysSpreadEvenly() {
    Layout wide = new Layout(Collections.nCopies(64, peers.getFirst()), layout.together());
    int[] held = new int[64];
    for (int n = 0; n < 64_000; n++) {
      held[wide.holder("logs/0123abcd/%020d".formatted(n))]++;
    }
    assertThat(Arrays.stream(held)).allMatch(count -> count > 850 && count < 1150);
  }

  @Test
  void aProcessThatReturnsWithItsDiskServesOnceBothWitnessesAreUp() throws IOException {
    store.put(keyOn(0), body("one")).join();
    running.remove(0).close();
    running.remove(1).close();
    CompletableFuture<Void> ready = restart(0, "p0");
    assertThatThrownBy(() -> ready.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    restart(1, "p1").join();
    ready.join();
    assertThat(text(store, keyOn(0))).contains("one");
  }

  @Test
  void anOldDiskDoesNotServeWhileTheWitnessThatKnowsBetterIsDown() throws Exception {
    copyDisk("p1", "old");
    running.remove(0).close();
    try (S3Store direct = Stores.client(running.get(1))) {
      direct.put(keyOn(1), body("fence")).join();
      running.remove(1).close();
      running.remove(2).close();
      var _ = restart(0, "p0");
      CompletableFuture<Void> ready = restart(1, "old");
      assertThatThrownBy(() -> ready.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      assertThatThrownBy(() -> direct.get(keyOn(1)).join())
          .hasCauseInstanceOf(StoreException.class);
      var _ = restart(2, "p2");
      assertThatThrownBy(ready::join).hasMessageContaining("stale");
    }
  }

  @Test
  void aProcessThatReturnsWithAnEmptyDiskRefusesToServe() throws IOException {
    running.remove(1).close();
    assertThatThrownBy(restart(1, "empty")::join).hasMessageContaining("not the disk");
    assertThatThrownBy(() -> store.get(keyOn(1)).join()).hasMessageContaining("503");
    assertThatThrownBy(() -> store.list("", "").join()).hasMessageContaining("503");
  }

  @Test
  void aProcessThatReturnsWithAnOldCopyOfItsDiskRefusesToServe() throws Exception {
    copyDisk("p1", "old");
    store.put(keyOn(1), body("fence")).join();
    running.remove(1).close();
    assertThatThrownBy(restart(1, "old")::join).hasMessageContaining("stale");
  }

  @Test
  void aSilentWitnessDoesNotKeepTheOtherIgnorant() throws Exception {
    running.remove(2).close();
    try (var _ = new ServerSocket(peers.get(2).getPort(), 50, InetAddress.getLoopbackAddress())) {
      store.put(keyOn(0), body("one")).join();
      copyDisk("p0", "old");
      store.put(keyOn(0), body("two")).get(5, TimeUnit.SECONDS);
      running.remove(0).close();
    }
    var _ = restart(2, "p2");
    assertThatThrownBy(restart(0, "old")::join).hasMessageContaining("stale");
  }

  @Test
  void aWriteIsNeitherAnsweredNorSeenUntilAWitnessKnowsOfIt() throws Exception {
    running.remove(1).close();
    running.remove(2).close();
    CompletableFuture<?> put = store.put(keyOn(0), body("one"));
    assertThatThrownBy(() -> put.get(1500, TimeUnit.MILLISECONDS)).isNotNull();
    assertThat(text(store, keyOn(0))).isEmpty();
    var _ = restart(1, "p1");
    Stores.eventually(() -> text(store, keyOn(0)).isPresent());
  }

  @Test
  void aRefusedDiskKeepsTheFilesThatItsJournalDoesNotName() throws Exception {
    store.put(keyOn(1), body("one")).join();
    copyDisk("p1", "old");
    store.put(nameOn(1, "later-%d"), body("two")).join();
    running.remove(1).close();
    copyDisk("p1", "right");
    copyJournal("old", "p1");
    assertThatThrownBy(restart(1, "p1")::join).hasMessageContaining("stale");
    running.remove(1).close();

    copyJournal("right", "p1");
    restart(1, "p1").join();
    Stores.eventually(() -> text(store, nameOn(1, "later-%d")).equals(Optional.of("two")));
  }

  /** The pause is longer than a connection between two processes may lie unused. */
  @Test
  void aDownloadThroughAnotherProcessWaitsForAReaderThatPauses() throws Exception {
    byte[] object = Stores.noise(1, 48 << 20);
    store.put(keyOn(1), Unpooled.wrappedBuffer(object)).join();
    try (S3Client sdk = Stores.sdk(peers.getFirst());
        InputStream download = sdk.getObject(request -> request.bucket("firth").key(keyOn(1)))) {
      assertThat(download.readNBytes(1)).containsExactly(object[0]);
      Thread.sleep(20_000);
      assertThat(
              ByteBuffer.wrap(download.readAllBytes())
                  .mismatch(ByteBuffer.wrap(object, 1, object.length - 1)))
          .isEqualTo(-1);
    }
  }

  @Test
  void aDiskServesOnlyInItsOwnPlace() throws IOException {
    running.remove(1).close();
    running.remove(2).close();
    assertThatThrownBy(() -> restart(1, "p2").join()).hasMessageContaining("belongs to process 2");
    assertThatThrownBy(() -> Stores.startPeer(directory.resolve("p1"), peers.subList(0, 2), 1))
        .hasMessageContaining("of 3 processes");
  }

  private void copyDisk(String from, String to) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve(from))) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve(to).resolve(directory.resolve(from).relativize(file)));
      }
    }
  }

  private void copyJournal(String from, String to) throws IOException {
    for (String file : List.of("journal/0", "confirmed")) {
      Files.copy(directory.resolve(from, file), directory.resolve(to, file), REPLACE_EXISTING);
    }
  }

  private boolean survivesLossOfFront(String key) throws IOException {
    running.remove(0).close();
    boolean read = store.get(key).handle((_, error) -> error == null).join();
    restart(0, "p0").join();
    return read;
  }

  private CompletableFuture<Void> restart(int index, String folder) throws IOException {
    running.put(index, Stores.startPeer(directory.resolve(folder), peers, index));
    return running.get(index).ready();
  }

  private String keyOn(int process) {
    return nameOn(process, "key-%d");
  }

  private String nameOn(int process, String format) {
    return IntStream.range(0, 1000)
        .mapToObj(format::formatted)
        .filter(key -> layout.holder(key) == process)
        .findFirst()
        .orElseThrow();
  }
}
