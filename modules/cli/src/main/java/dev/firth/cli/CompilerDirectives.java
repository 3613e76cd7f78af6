package dev.firth.cli;

import dev.firth.runtime.Json;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the JVM's optimising compiler away from code that runs once for each commit or timer. That
 * is most of a node's code, and optimising it takes a tenth of a node's CPU in its first minutes.
 * It gains next to nothing, since such code waits for cold caches however it is compiled. See
 * journal/decisions/calm-path.md.
 */
final class CompilerDirectives {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerDirectives.class);

  /** Prefixes of class names. Their small methods are still inlined into other classes. */
  static final List<String> SELDOM_RUN =
      List.of(
          "dev/firth/cluster/Incarnation",
          "dev/firth/cluster/flush/FlushOffers",
          "dev/firth/cluster/flush/TableFlusher",
          "dev/firth/cluster/membership/",
          "dev/firth/cluster/checkpoint/",
          "dev/firth/cluster/directory/",
          "dev/firth/cluster/move/",
          "dev/firth/cluster/placement/",
          "dev/firth/cluster/recovery/",
          "dev/firth/cluster/tablechange/",
          "dev/firth/tables/",
          "com/fasterxml/jackson/databind/",
          "com/sun/org/apache/xerces/",
          "java/lang/invoke/Inner",
          "java/lang/invoke/Invoker",
          "java/lang/invoke/Method",
          "java/lang/reflect/",
          "java/time/format/",
          "java/util/regex/",
          "java/util/stream/",
          "jdk/internal/classfile/",
          "jdk/internal/platform/",
          "org/apache/avro/",
          "org/apache/iceberg/",
          "sun/nio/fs/");

  /** The classes among those that run for each file of a manifest, or for each row. */
  static final List<String> EXCEPTIONS =
      List.of(
          "dev/firth/tables/manifest/",
          "org/apache/avro/io/",
          "org/apache/iceberg/transforms/",
          "org/apache/iceberg/types/",
          "org/apache/iceberg/util/");

  private CompilerDirectives() {}

  /** A JVM that cannot be told only works harder for a while, so that is no failure. */
  static void install() {
    try {
      // The JVM reads directives only from a file, and the first that matches a method applies.
      Path file = Files.createTempFile("firth-compiler", ".json");
      try {
        Files.write(file, Json.write(List.of(rule(EXCEPTIONS, false), rule(SELDOM_RUN, true))));
        command("compilerDirectivesAdd", '"' + file.toString() + '"');
      } finally {
        Files.delete(file);
      }
    } catch (IOException | JMException e) {
      LOG.info("The compiler keeps its defaults: {}", e.toString());
    }
  }

  /** Runs one of jcmd's commands in this JVM, and returns what it prints. */
  static String command(String name, String... arguments) throws JMException {
    boolean bare = arguments.length == 0;
    return String.valueOf(
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                name,
                bare ? null : new Object[] {arguments},
                bare ? null : new String[] {String[].class.getName()}));
  }

  private static Map<String, Object> rule(List<String> prefixes, boolean excluded) {
    List<String> patterns = prefixes.stream().map(prefix -> prefix + "*.*").toList();
    return Map.of("match", patterns, "c2", Map.of("Exclude", excluded));
  }
}
