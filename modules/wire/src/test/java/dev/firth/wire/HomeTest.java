package dev.firth.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.Home.KeyText;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Homes are part of the stored format: an ID whose home changed could be written twice. */
final class HomeTest {
  /** So many that two texts do not share a bucket by chance. */
  private static final int MANY = 1 << 30;

  /** The hashes are the test values of Iceberg's specification. */
  @ParameterizedTest
  @CsvSource({
    "int, 34, 2017239379",
    "long, 34, 2017239379",
    "string, iceberg, 1210000089",
    "uuid, f79c3e09-677c-4bbd-a479-3f349cb785e7, 1488055340",
    "uuid, F79C3E09-677C-4BBD-A479-3F349CB785E7, 1488055340"
  })
  void anIdThatBeginsWithAKeyIsAtHomeWithItsRows(String type, String key, int hash) {
    for (String rest : List.of("", ":7", "/run:7", "/a/b:c:7", "/run", ":7/8", ":7@3")) {
      assertThat(Home.of(key + rest, KeyText.ofType(type), MANY)).as(rest).isEqualTo(hash % MANY);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1, Long.MIN_VALUE, Long.MAX_VALUE})
  void soIsOneThatBeginsWithAnyInteger(long key) {
    assertThat(Home.of(key + ":1", KeyText.INTEGER, MANY))
        .isEqualTo(BucketHash.bucket(BucketHash.ofLong(key), MANY));
  }

  @ParameterizedTest
  @CsvSource({"w@5:1, 5", "w@5, 5", "@5:1, 5", "w@21:1, 5", "a/b@3@005:1, 5", "w@999999999:1, 15"})
  void aWriterMayNameItsHome(String id, int home) {
    for (KeyText keys : KeyText.values()) {
      assertThat(Home.of(id, keys, 16)).isEqualTo(home);
    }
  }

  @Test
  void theSuffixNamesABucket() {
    assertThat(Home.of("robot" + Home.suffix(11) + ":1", KeyText.STRING, 16)).isEqualTo(11);
  }

  @ParameterizedTest
  @CsvSource({
    "STRING, ''",
    "STRING, 34",
    "STRING, a:b",
    "STRING, größe",
    "STRING, w@",
    "STRING, w@-5",
    "STRING, w@5x",
    "STRING, w@٥",
    "STRING, w@9999999999",
    "INTEGER, ''",
    "INTEGER, robot-7",
    "INTEGER, 9223372036854775808",
    "UUID, 1-2-3-4-5",
    "UUID, z79c3e09-677c-4bbd-a479-3f349cb785e7"
  })
  void anyOtherWriterIsHashedAsText(KeyText keys, String writer) {
    assertThat(Home.of(writer + ":1", keys, MANY))
        .isEqualTo(BucketHash.bucket(BucketHash.ofString(writer), MANY));
  }

  @ParameterizedTest
  @EnumSource
  void aDoublingMovesAnIdOnlyToAHalfOfItsHome(KeyText keys) {
    for (int n = 0; n < 100; n++) {
      for (String id : List.of(n + ":1", "w" + n, "w@" + n + ":1")) {
        for (int buckets = 3; buckets < 100; buckets *= 2) {
          int home = Home.of(id, keys, buckets);
          assertThat(Home.of(id, keys, 2 * buckets)).as(id).isIn(home, home + buckets);
        }
      }
    }
  }
}
