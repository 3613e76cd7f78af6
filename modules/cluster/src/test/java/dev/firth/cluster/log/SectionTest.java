package dev.firth.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.ids.Digest;
import dev.firth.rowformat.LoggedRows;
import dev.firth.wire.Limits;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SectionTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
  private final Random random = new Random(1);
  private final List<Section> sections = new ArrayList<>();
  private final List<ByteBuffer> written = new ArrayList<>();

  @Test
  void aBusyTablesSectionsTakeLittleMoreMemoryThanTheirRows() {
    for (int i = 0; i < 50; i++) {
      addSection(80, 4_000);
    }

    long used = sections.stream().mapToLong(Section::usedBytes).sum();
    long counted = sections.stream().mapToLong(Section::memoryBytes).sum();
    assertThat(counted).isBetween(allocated(), used + used / 20);
  }

  @Test
  void sectionsThatShareChunksKeepTheirRowsWhicheverAreReleasedFirst() {
    for (int i = 0; i < 200; i++) {
      addSection(random.nextInt(12), 1 << random.nextInt(1, 18));
    }

    int next = 0;
    for (Section section : sections) {
      for (LoggedRows rows : section.rows()) {
        assertThat(rows.bytes()).isEqualTo(written.get(next++));
      }
      if (random.nextBoolean()) {
        section.release();
      }
    }
    sections.reversed().forEach(Section::release);

    assertThat(next).isEqualTo(written.size());
    assertThat(allocated()).isZero();
  }

  @Test
  void aTrickleDoesNotKeepTheChunkOfABurst() {
    addSection(2, 2 * Limits.BLOCK_BYTES);
    for (int i = 0; i < 10; i++) {
      addSection(1, 100);
    }

    sections.subList(0, 5).forEach(Section::release);

    assertThat(allocated()).isLessThan(2_000);
  }

  private void addSection(int shares, int meanBytes) {
    Section section = new Section(TABLE, new PartId(sections.size(), 0), null);
    section.follow(sections.isEmpty() ? null : sections.getLast());
    sections.add(section);
    for (int i = 0; i < shares; i++) {
      byte[] rows = new byte[meanBytes / 2 + random.nextInt(meanBytes)];
      random.nextBytes(rows);
      Share share = new Share(TABLE, 0, "robot:1", Place.ALONE, 0, 1, ByteBuffer.wrap(rows));
      section.append(share, 1, written.size(), Digest.NONE, allocator);
      written.add(ByteBuffer.wrap(rows));
    }
  }

  private long allocated() {
    return allocator.metric().usedDirectMemory();
  }
}
