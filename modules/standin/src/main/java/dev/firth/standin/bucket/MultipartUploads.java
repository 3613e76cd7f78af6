package dev.firth.standin.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.standin.disk.Batch;
import dev.firth.standin.disk.BodyFile;
import dev.firth.standin.disk.Disk;
import dev.firth.standin.disk.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Uploads in progress. Completing one copies nothing: the object takes over the parts' files. */
public final class MultipartUploads {
  private static final int MAX_PART_NUMBER = 10_000;
  private static final long MIN_PART_BYTES = 5 << 20;

  /** A part, as the request to complete names it. */
  public record Part(long number, String etag) {}

  /** Names one upload. */
  public record Id(String key, String token) {
    private String folder() {
      if (!token.matches("[0-9a-f-]{36}")) {
        throw noSuchUpload();
      }
      return "u/" + token + "/";
    }

    private String marker() {
      return folder() + "key/" + key;
    }
  }

  private final Disk disk;
  private final Bucket bucket;

  public MultipartUploads(Disk disk, Bucket bucket) {
    this.disk = disk;
    this.bucket = bucket;
  }

  public CompletableFuture<Id> create(String key, Map<String, String> headers) {
    Id id = new Id(key, UUID.randomUUID().toString());
    Entry marker = new Entry(List.of(), "", System.currentTimeMillis(), headers);
    return disk.commit(batch -> batch.put(id.marker(), marker)).thenApply(_ -> id);
  }

  public CompletableFuture<Void> putPart(Id id, long number, Entry part) {
    return disk.commit(
        batch -> {
          marker(batch, id);
          if (number < 1 || number > MAX_PART_NUMBER) {
            throw S3Error.invalid("A part's number must be from 1 to " + MAX_PART_NUMBER + ".");
          }
          batch.put(id.folder() + number, part);
        });
  }

  /** Answers with the object's ETag. */
  public CompletableFuture<String> complete(Id id, List<Part> parts, Condition condition) {
    ContentHash hash = new ContentHash();
    parts.forEach(part -> hash.update(UTF_8.encode(part.etag().replace("\"", ""))));
    String etag = hash.etag(parts.size());
    return disk.commit(
            batch -> {
              Map<String, String> headers = marker(batch, id).headers();
              bucket.put(batch, id.key(), join(batch, id, parts, etag, headers), condition);
              batch.removeAll(id.folder());
            })
        .thenApply(_ -> etag);
  }

  public CompletableFuture<Void> abort(Id id) {
    return disk.commit(
        batch -> {
          marker(batch, id);
          batch.removeAll(id.folder());
        });
  }

  private static Entry join(
      Batch batch, Id id, List<Part> parts, String etag, Map<String, String> headers) {
    if (parts.isEmpty()) {
      throw new S3Error(400, "MalformedXML", "An upload needs at least one part.");
    }
    List<BodyFile> files = new ArrayList<>();
    long previous = 0;
    long previousBytes = MIN_PART_BYTES;
    long bytes = 0;
    long zeros = 0;
    byte[] inline = {};
    for (Part part : parts) {
      Entry stored = batch.get(id.folder() + part.number());
      if (stored == null || !Condition.matches(part.etag(), stored)) {
        throw new S3Error(400, "InvalidPart", "Part " + part.number() + " has no such ETag.");
      }
      if (part.number() <= previous) {
        throw new S3Error(400, "InvalidPartOrder", "Parts must be in ascending order.");
      }
      if (previousBytes < MIN_PART_BYTES) {
        throw new S3Error(400, "EntityTooSmall", "Part " + previous + " is under 5 MiB.");
      }
      if (stored.hollowBytes() > 0 && bytes > zeros) {
        throw S3Error.notImplemented("an object that is hollow after its start");
      }
      inline = stored.hollowBytes() > 0 ? stored.inline() : inline;
      files.addAll(stored.files());
      zeros += stored.hollowBytes();
      previousBytes = stored.size();
      bytes += previousBytes;
      previous = part.number();
    }
    return new Entry(
        List.copyOf(files),
        etag,
        System.currentTimeMillis(),
        Entry.withInline(Entry.withHollowBytes(headers, zeros), inline));
  }

  private static Entry marker(Batch batch, Id id) {
    Entry marker = batch.get(id.marker());
    if (marker == null) {
      throw noSuchUpload();
    }
    return marker;
  }

  private static S3Error noSuchUpload() {
    return new S3Error(404, "NoSuchUpload", "The upload does not exist.");
  }
}
