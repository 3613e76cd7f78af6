package dev.firth.cluster.ingest;

import dev.firth.cluster.log.Entry;
import dev.firth.ids.Digest;
import dev.firth.ids.Sighting;
import dev.firth.rows.Retries;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.wire.Share;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Tells a retry from other rows under the same ID. Equal rows in one schema have equal bytes,
 * whatever format they were sent in, so a retry is encoded in its first try's schema and compared
 * with that one's checksum. What cannot be compared counts as a retry.
 */
final class Repeats {
  private Repeats() {}

  /** Whether the first try may be in a schema that is newer than this layout. */
  static boolean needsNewer(StreamLayout layout, Sighting first) {
    if (first instanceof Sighting.Never) {
      return false;
    }
    int newest = Collections.max(layout.schemas().keySet());
    return digests(first).stream().anyMatch(digest -> digest.schemaId() > newest);
  }

  static boolean isRetry(StreamLayout layout, Share share, Sighting first) {
    if (first instanceof Sighting.Recent recent && recent.rowCount() != share.rowCount()) {
      return false;
    }
    List<Digest> digests = digests(first);
    return digests.isEmpty() || digests.stream().anyMatch(d -> matches(layout, share, d));
  }

  private static List<Digest> digests(Sighting first) {
    return switch (first) {
      case Sighting.Recent recent -> List.of(new Digest(recent.schemaId(), recent.digest()));
      case Sighting.Old old -> old.digests();
      default -> throw new IllegalArgumentException("There is no first try in " + first);
    };
  }

  private static boolean matches(StreamLayout layout, Share share, Digest first) {
    if (first.buckets() != 0 && (share.wholeFrom() == 0 || share.wholeFrom() > first.buckets())) {
      // The bucket has been split since, and some of the first try's rows may now be elsewhere.
      return true;
    }
    if (share.schemaId() == first.schemaId()) {
      return Entry.digestOf(share.rows()) == first.crc();
    }
    if (!layout.schemas().keySet().containsAll(Set.of(share.schemaId(), first.schemaId()))) {
      return true;
    }
    return Retries.encodedAs(
            RowSchema.of(layout, share.schemaId()),
            RowSchema.of(layout, first.schemaId()),
            share.rows(),
            share.rowCount())
        .map(rows -> Entry.digestOf(rows) == first.crc())
        .orElse(true);
  }
}
