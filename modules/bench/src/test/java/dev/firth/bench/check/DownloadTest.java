package dev.firth.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Random;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.junit.jupiter.api.Test;

/** A download that breaks off goes on, and only the store's own word makes a file lost. */
class DownloadTest {
  private static final String PATH = "s3://bucket/rows.parquet";

  private final InMemoryFileIO store = new InMemoryFileIO();
  private final ForgedRun run = new ForgedRun(1, 1);

  @Test
  void aLargeFileIsResumedAsOftenAsItBreaksOff() throws IOException {
    byte[] bytes = new byte[Download.FETCH_WHOLE_BYTES + 1];
    new Random(1).nextBytes(bytes);
    store.addFile(PATH, bytes);
    FlakyFiles flaky = new FlakyFiles(store, PATH, 3 << 20, _ -> false);

    try (InputStream in =
        new Download(flaky, new DataFileRef(PATH, bytes.length, 1)).open().newStream()) {
      assertThat(Arrays.mismatch(in.readAllBytes(), bytes)).isEqualTo(-1);
    }
    assertThat(flaky.bytesSent).isEqualTo(bytes.length);
  }

  @Test
  void aFileThatIsShortOnTheStoreIsLost() {
    store.addFile(PATH, new byte[33]);
    Download download = new Download(store, new DataFileRef(PATH, 44, 1));

    assertThatThrownBy(download::open).hasMessageContaining("33 of the file's 44 bytes");
    assertThat(download.failure().breach()).isEqualTo(Breach.LOST);
  }

  @Test
  void aFileThatTheStoreLacksIsLost() {
    Download download = new Download(store, new DataFileRef(PATH, 44, 1));

    assertThatThrownBy(download::open).hasMessageContaining("does not have the file");
    assertThat(download.failure().breach()).isEqualTo(Breach.LOST);
  }

  @Test
  void aRunWhoseDownloadsKeepBreakingOffPasses() {
    run.stream(3);
    run.commit();
    run.breakDownloadsOfFirstFile(500, _ -> false);
    assertThat(run.finish()).isEmpty();
  }

  @Test
  void theRowsOfAFileThatCannotBeFetchedAreUnverifiedAndNotLost() {
    run.stream(3);
    run.commit();
    run.breakDownloadsOfFirstFile(500, position -> position >= 1_000);
    assertThat(run.finish()).containsExactly(Breach.UNVERIFIED);
  }
}
