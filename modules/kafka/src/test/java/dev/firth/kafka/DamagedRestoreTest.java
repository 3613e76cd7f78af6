package dev.firth.kafka;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The record of an earlier restore cannot be read. */
class DamagedRestoreTest {
  @Test
  @ExpectedToFail(
      value = "Marking a restore and opening the Kafka port both need every restore's record",
      withExceptions = AssertionError.class)
  void aBackupWithACorruptRecordOfARestoreComesUp() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1)) {
      MemoryStore backup = cluster.backUp();
      backup.put("restores/1", Unpooled.wrappedBuffer(new byte[8])).join();

      assertThatCode(() -> cluster.restore(backup)).doesNotThrowAnyException();
    }
  }
}
