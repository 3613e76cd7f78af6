package dev.firth.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The text that the process was started with. The JVM puts U+FFFD for each byte that the locale's
 * encoding lacks, which would make another name, writer or value of it.
 */
final class ProcessText {
  private static final char REPLACEMENT = '\uFFFD';
  private static final Charset ENCODING = Charset.forName(System.getProperty("sun.jnu.encoding"));

  private ProcessText() {}

  /** What is wrong, if an argument or a setting in the environment has lost some of its bytes. */
  static Optional<String> damage(String[] args) {
    Stream<String> arguments =
        Arrays.stream(args)
            .filter(argument -> isDamaged(argument, "cmdline"))
            .map(argument -> "the argument '" + argument + "'");
    Stream<String> settings =
        System.getenv().entrySet().stream()
            .filter(setting -> setting.getKey().startsWith("FIRTH_"))
            .filter(setting -> isDamaged(setting.getKey() + "=" + setting.getValue(), "environ"))
            .map(setting -> "the variable " + setting.getKey());
    return Stream.concat(arguments, settings)
        .findFirst()
        .map(
            what ->
                "%s is not text in %s. Set LC_ALL to an installed locale that has its encoding"
                    .formatted(what, ENCODING));
  }

  /** The character may also have been typed, which only the original bytes can show. */
  private static boolean isDamaged(String text, String procFile) {
    if (text.indexOf(REPLACEMENT) < 0) {
      return false;
    }
    try {
      byte[] all = Files.readAllBytes(Path.of("/proc/self", procFile));
      for (int from = 0, to = 0; to < all.length; to++) {
        if (all[to] == 0) {
          if (spells(ByteBuffer.wrap(all, from, to - from), text)) {
            return false;
          }
          from = to + 1;
        }
      }
      return true;
    } catch (IOException _) {
      return true;
    }
  }

  private static boolean spells(ByteBuffer bytes, String text) {
    try {
      return ENCODING.newDecoder().decode(bytes).toString().equals(text);
    } catch (CharacterCodingException _) {
      return false;
    }
  }
}
