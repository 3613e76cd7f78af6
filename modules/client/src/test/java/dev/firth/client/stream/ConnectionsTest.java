package dev.firth.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.client.route.RoutedBytes;
import dev.firth.client.stream.FakeTransport.FakeLink;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Request;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which of 70 nodes a client connects to. Each of its 300 buckets stands for one table. */
class ConnectionsTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));
  private static final int NODES = 70;

  private final FakeTransport net = new FakeTransport();
  private final Nodes nodes =
      new Nodes(IntStream.range(0, NODES).mapToObj(ConnectionsTest::url).toList());
  private final Session session = new Session(net, nodes, 120_000);
  private final List<Route> routes =
      IntStream.range(0, 300).mapToObj(n -> new Route(TABLE, n)).toList();
  private final Map<FakeLink, Integer> answered = new HashMap<>();
  private final Set<String> full = new HashSet<>();
  private final Random random = new Random(1);
  private IntUnaryOperator ownerOf = bucket -> bucket % NODES;
  private boolean forwardersAreShort;
  private int written;

  @Test
  void aRobotConnectsToEachCellAndNotToTheOwnersOfItsStrayWrites() {
    // Eight busy tables each get a write about every 9 s, and 292 quiet ones share a twentieth.
    IntSupplier fleet = () -> random.nextInt(20) > 0 ? random.nextInt(8) : random.nextInt(8, 300);
    writeFor(60, 1_000, fleet);

    assertThat(forwardedWhile(() -> writeFor(600, 1_000, fleet))).isLessThan(0.1);
    assertThat(net.unclosed()).hasSizeBetween(8, 10);
    assertThat(net.links).hasSizeLessThan(25);
  }

  @Test
  void aRobotOfOneCellNeedsOneConnection() {
    // Its busy buckets are on one of six nodes, and a tenth of its writes go to quiet tables.
    ownerOf = bucket -> bucket % 6;
    writeFor(600, 300, () -> random.nextInt(10) > 0 ? 0 : random.nextInt(300));

    assertThat(connected()).containsExactly(url(0));
    assertThat(net.links).hasSizeLessThan(3);
  }

  @Test
  void aWriteEachMinuteKeepsAConnectionAndSilenceClosesIt() {
    int[] turn = {0};
    writeFor(180, 20_000, () -> turn[0]++ % 3);

    assertThat(forwardedWhile(() -> writeFor(600, 20_000, () -> turn[0]++ % 3))).isZero();
    net.advance(130_000);
    assertThat(net.unclosed()).hasSize(1);
  }

  @Test
  void aLightSenderToEveryNodeConnectsToFewOfThem() {
    writeFor(600, 100, () -> random.nextInt(routes.size()));

    assertThat(net.unclosed()).hasSizeLessThanOrEqualTo(17);
    assertThat(net.links).hasSizeLessThan(50);
  }

  @Test
  void aRobotOfManyCellsKeepsALimitedNumberOfConnectionsAndSeldomChangesThem() {
    writeFor(600, 100, () -> random.nextInt(25));

    assertThat(net.unclosed()).hasSizeBetween(16, 17);
    assertThat(net.links).hasSizeLessThan(25);
    assertThat(net.unclosed()).filteredOn(link -> !link.listener.isOptional()).hasSizeLessThan(2);
  }

  @Test
  void connectionsFollowBucketsThatMove() {
    writeFor(120, 500, () -> random.nextInt(4));
    ownerOf = bucket -> 10 + bucket;

    int[] turn = {0};
    writeFor(5, 500, () -> turn[0]++ % 4);

    assertThat(connected()).containsExactlyInAnyOrder(url(10), url(11), url(12), url(13));
  }

  @Test
  void aFullNodeCostsOnlyItsOwnConnection() {
    writeFor(2, 100, () -> 0);
    full.add(url(1));
    net.reachable = url -> !full.contains(url);

    int[] turn = {0};
    int[] buckets = {0, 0, 0, 1, 1, 2, 3};
    writeFor(25, 100, () -> buckets[turn[0]++ % buckets.length]);

    assertThat(connected()).containsExactlyInAnyOrder(url(0), url(2), url(3));
    assertThat(net.links).filteredOn(link -> link.url.equals(url(1))).hasSize(1);
  }

  @Test
  void aFullForwarderSetsOffNoDialsForStrayWrites() {
    int[] turn = {0};
    forwardersAreShort = true;
    writeFor(120, 100, () -> ++turn[0] % 50 == 0 ? 1 + turn[0] / 50 % 5 : 0);

    assertThat(connected()).containsExactly(url(0));
    assertThat(net.links).hasSizeLessThan(3);
  }

  @Test
  void aConnectionThatIsBarelyUsedClosesOnlyIfTheGroupHasNoRoom() {
    int[] turn = {0};
    writeFor(3, 100, () -> ++turn[0] % 3 == 0 ? 1 : 0);
    IntSupplier mostlyOne = () -> ++turn[0] % 20 == 0 ? 1 : 0;
    writeFor(300, 100, mostlyOne);
    assertThat(connected()).containsExactlyInAnyOrder(url(0), url(1));

    net.hasRoom = false;
    writeFor(3, 100, mostlyOne);
    assertThat(connected()).containsExactly(url(0));
  }

  private static String url(int node) {
    return "http://n" + node + ":1";
  }

  private List<String> connected() {
    return net.unclosed().stream().map(link -> link.url).toList();
  }

  private double forwardedWhile(Runnable writes) {
    RoutedBytes before = nodes.routedBytes();
    writes.run();
    return nodes.routedBytes().since(before).forwardedShare();
  }

  private void writeFor(int seconds, int gapMs, IntSupplier bucket) {
    for (int leftMs = 1_000 * seconds; leftMs > 0; leftMs -= gapMs) {
      Payload rows = new Payload(routes.get(bucket.getAsInt()), 300, 1, ByteBuffer.allocate(100));
      session.submit(new Write("w:" + ++written, rows, new NeverRefused()));
      for (int ms = 0; ms < gapMs; ms += 100) {
        List.copyOf(net.unclosed()).forEach(this::serve);
        net.advance(100);
      }
    }
  }

  private void serve(FakeLink link) {
    if (full.contains(link.url) && link.listener.isOptional()) {
      link.closed = true;
      link.listener.failed(new FirthException(ErrorCode.OVERLOADED, "full"));
    }
    for (int next = answered.getOrDefault(link, 0); next < link.sent.size(); next++) {
      answered.put(link, next + 1);
      Request request = link.sent.get(next).request();
      String owner = url(ownerOf.applyAsInt(request.bucket()));
      boolean goDirect = forwardersAreShort && !owner.equals(link.url);
      link.answer(
          next,
          request instanceof Ask ask
              ? new Answer.Grant(ask.bytes(), owner)
              : new Answer.Ack(request.bucket(), 1, 0, 1, false, owner, false, goDirect, 0));
    }
  }

  private static final class NeverRefused implements Write.Listener {
    @Override
    public void acknowledged(Write write, List<Answer.Ack> acks) {}

    @Override
    public void refused(Write write, Answer.Refusal refusal) {
      throw new AssertionError(refusal.message());
    }
  }
}
