import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * The load of measure/producers.py: one idempotent producer of frames and one of events, each on a
 * fixed schedule. Each prints a line of JSON that says what was acknowledged.
 *
 * <p>Arguments: a broker, "raw" or "json", MB/s, and the times in ms at which the load starts, the
 * measuring starts, and both end.
 */
final class ProducerLoad {
  private static final int PARTITIONS = 64;
  private static final double FRAME_SHARE = 0.8;
  private static final List<String> ROBOTS =
      IntStream.range(0, 40_000).mapToObj("robot-%05d"::formatted).toList();

  private record Settings(
      String broker, boolean json, double bytesPerUs, long startUs, long measureUs, long endUs) {}

  private final Settings settings;
  private final boolean frames;
  private final SplittableRandom random = new SplittableRandom();
  private final Value value;
  private final byte[] noise = new byte[64 << 20];
  private final String prose = prose();

  /** Only the producer's own thread touches these, until it is closed. */
  private final long[] records = new long[PARTITIONS];

  private final long[] checksums = new long[PARTITIONS];
  private long measuredBytes;
  private long slowestUs;
  private long failures;

  private ProducerLoad(Settings settings, boolean frames) {
    this.settings = settings;
    this.frames = frames;
    value = new Value(settings.json());
    random.nextBytes(noise);
  }

  public static void main(String[] args) {
    long[] times = Arrays.stream(args, 3, 6).mapToLong(ms -> 1000 * Long.parseLong(ms)).toArray();
    Settings settings =
        new Settings(
            args[0],
            args[1].equals("json"),
            Double.parseDouble(args[2]),
            times[0],
            times[1],
            times[2]);
    var events = CompletableFuture.runAsync(() -> new ProducerLoad(settings, false).run());
    new ProducerLoad(settings, true).run();
    events.join();
  }

  private void run() {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", settings.broker(),
            "enable.metrics.push", false,
            "linger.ms", 50,
            "batch.size", 256 << 10,
            "buffer.memory", 1L << 30,
            "max.request.size", 16 << 20,
            "send.buffer.bytes", -1);
    double bytesPerUs = settings.bytesPerUs() * (frames ? FRAME_SHARE : 1 - FRAME_SHARE);
    try (var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (double dueUs = settings.startUs(); dueUs < settings.endUs(); ) {
        while (nowUs() < dueUs) {
          LockSupport.parkNanos(500_000);
        }
        dueUs += write(producer, (long) dueUs) / bytesPerUs;
      }
    }
    System.out.printf(
        "{\"table\": \"%s\", \"bytes\": %d, \"slowest_ms\": %d, \"failures\": %d,"
            + " \"records\": %s, \"checksums\": %s}%n",
        topic(),
        measuredBytes,
        slowestUs / 1000,
        failures,
        Arrays.toString(records),
        Arrays.toString(checksums));
  }

  /** Sends one robot's rows, as one raw record or a JSON record each. Returns their user bytes. */
  private long write(KafkaProducer<byte[], byte[]> producer, long timeUs) {
    int robot = random.nextInt(ROBOTS.size());
    long total = 0;
    for (int left = frames ? random.nextInt(1, 4) : random.nextInt(10, 31); left > 0; left--) {
      value.whole("ts", timeUs, Long.BYTES);
      value.text("robot_id", ROBOTS.get(robot));
      if (frames) {
        addFrame();
      } else {
        addEvent();
      }
      if (settings.json() || left == 1) {
        total += value.userBytes;
        send(producer, robot % PARTITIONS, timeUs);
      }
    }
    return total;
  }

  private void addFrame() {
    value.text("sensor", "sensor" + random.nextInt(8));
    for (String name : List.of("x", "y", "heading")) {
      value.fraction(name, random.nextDouble(1e4));
    }
    int length = random.nextInt(2_000, 14_001);
    value.bytes("payload", ByteBuffer.wrap(noise, random.nextInt(noise.length - length), length));
  }

  private void addEvent() {
    value.text("kind", "kind_" + random.nextInt(10, 50));
    value.whole("severity", random.nextInt(5), Integer.BYTES);
    for (String name : List.of("v0", "v1", "v2", "v3", "v4", "v5")) {
      value.fraction(name, random.nextDouble(1e3));
    }
    value.whole("counter", random.nextLong(1L << 40), Long.BYTES);
    value.whole("job", random.nextLong(1_000_000), Long.BYTES);
    value.truth("ok", random.nextBoolean());
    int from = random.nextInt(prose.length() - 160);
    value.text("message", prose.substring(from, from + random.nextInt(40, 161)));
  }

  private void send(KafkaProducer<byte[], byte[]> producer, int partition, long timeUs) {
    int userBytes = value.userBytes;
    var _ =
        producer.send(
            new ProducerRecord<>(topic(), partition, null, value.take()),
            (place, error) -> {
              if (error != null) {
                failures++;
                return;
              }
              records[partition]++;
              checksums[partition] += (place.offset() + 1) * timeUs;
              long nowUs = nowUs();
              if (nowUs >= settings.measureUs() && nowUs < settings.endUs()) {
                measuredBytes += userBytes;
                slowestUs = Math.max(slowestUs, nowUs - timeUs);
              }
            });
  }

  private String topic() {
    return frames ? "load.frames" : "load.events";
  }

  /** Text from a vocabulary of 256 words. */
  private String prose() {
    String[] words = new String[256];
    for (int i = 0; i < words.length; i++) {
      int[] letters = random.ints(random.nextInt(3, 9), 'a', 'z' + 1).toArray();
      words[i] = " " + new String(letters, 0, letters.length);
    }
    StringBuilder text = new StringBuilder();
    while (text.length() < 32 << 20) {
      text.append(words[random.nextInt(words.length)]);
    }
    return text.toString();
  }

  private static long nowUs() {
    return 1000 * System.currentTimeMillis();
  }

  /** A record's value, as JSON or as packed fields. User bytes are those of the packed fields. */
  private static final class Value {
    private final ByteBuffer out = ByteBuffer.allocate(64 << 10).order(ByteOrder.LITTLE_ENDIAN);
    private final boolean json;
    int userBytes;

    Value(boolean json) {
      this.json = json;
    }

    void whole(String name, long number, int width) {
      if (beginsJson(name, width)) {
        ascii(Long.toString(number));
      } else {
        out.putLong(number).position(out.position() - Long.BYTES + width);
      }
    }

    void fraction(String name, double number) {
      if (beginsJson(name, Double.BYTES)) {
        ascii(Double.toString(number));
      } else {
        out.putDouble(number);
      }
    }

    void truth(String name, boolean truth) {
      ascii(beginsJson(name, 1) ? Boolean.toString(truth) : truth ? "\1" : "\0");
    }

    void text(String name, String text) {
      if (beginsJson(name, text.length())) {
        ascii('"' + text + '"');
      } else {
        out.put((byte) text.length());
        ascii(text);
      }
    }

    void bytes(String name, ByteBuffer bytes) {
      if (beginsJson(name, bytes.remaining())) {
        out.put((byte) '"').put(Base64.getEncoder().encode(bytes)).put((byte) '"');
      } else {
        out.putShort((short) bytes.remaining()).put(bytes);
      }
    }

    byte[] take() {
      ascii(json ? "}" : "");
      byte[] bytes = Arrays.copyOf(out.array(), out.position());
      out.clear();
      userBytes = 0;
      return bytes;
    }

    private boolean beginsJson(String name, int bytes) {
      userBytes += bytes;
      if (json) {
        ascii((out.position() == 0 ? "{\"" : ",\"") + name + "\":");
      }
      return json;
    }

    private void ascii(String text) {
      out.put(text.getBytes(US_ASCII));
    }
  }
}
