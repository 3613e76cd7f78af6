package dev.firth.standin.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.standin.bucket.Bucket;
import dev.firth.standin.bucket.MultipartUploads;
import dev.firth.standin.bucket.S3Error;
import dev.firth.standin.disk.Entry;
import dev.firth.standin.group.WholeBucket;
import dev.firth.store.s3.Xml;
import io.netty.handler.codec.DateFormatter;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Carries out S3 requests whose bodies have arrived. */
public final class S3Api {
  private static final int MAX_DELETES = 1000;

  private final String bucketName;
  private final Bucket bucket;
  private final MultipartUploads uploads;
  private final WholeBucket wholeBucket;

  public S3Api(
      String bucketName, Bucket bucket, MultipartUploads uploads, WholeBucket wholeBucket) {
    this.bucketName = bucketName;
    this.bucket = bucket;
    this.uploads = uploads;
    this.wholeBucket = wholeBucket;
  }

  void checkBucket(Request request) {
    if (!request.bucket().equals(bucketName) && !request.path().equals("/")) {
      throw new S3Error(404, "NoSuchBucket", "This store's one bucket is " + bucketName + ".");
    }
  }

  /** Makes a body that is on the disk an object, or a part of one. */
  CompletableFuture<Response> store(Operation operation, Request request, Entry body) {
    CompletableFuture<Void> stored =
        operation == Operation.PUT
            ? bucket.put(request.key(), body, request.condition())
            : uploads.putPart(
                uploadId(request),
                Request.number("partNumber", request.parameter("partNumber")),
                body);
    return stored.thenApply(_ -> new Response(200).header("ETag", Response.quoted(body.etag())));
  }

  CompletableFuture<Response> run(
      Operation operation, Request request, byte[] body, Throttle throttle) {
    return switch (operation) {
      case GET, HEAD -> completedFuture(read(request, operation == Operation.GET));
      case DELETE -> bucket.delete(List.of(request.key())).thenApply(_ -> new Response(204));
      case LIST -> Lists.answer(request, wholeBucket);
      case DELETE_MANY -> deleteMany(document(body, "Delete"), throttle);
      case CREATE_UPLOAD ->
          uploads
              .create(request.key(), request.storedHeaders())
              .thenApply(id -> uploadResult("Initiate", request, "UploadId", id.token()));
      case COMPLETE_UPLOAD -> complete(request, document(body, "CompleteMultipartUpload"));
      case ABORT_UPLOAD -> uploads.abort(uploadId(request)).thenApply(_ -> new Response(204));
      case TOUCH_BUCKET ->
          completedFuture(new Response(200).header("x-amz-bucket-region", "us-east-1"));
      case LOCATE_BUCKET -> completedFuture(Response.xml(new Xml("LocationConstraint")));
      case LIST_BUCKETS -> completedFuture(listBuckets());
      case PUT, PUT_PART -> throw new IllegalArgumentException(operation + " stores its body");
    };
  }

  private Response read(Request request, boolean withBody) {
    Entry entry = bucket.open(request.key());
    boolean handedOn = false;
    try {
      if (!request.condition().checkRead(entry)) {
        return describe(new Response(304), entry);
      }
      Optional<Download> range = Download.ofRange(entry, request.header("range"));
      Download download = range.orElseGet(() -> new Download(entry, 0, entry.size()));
      Response response = describe(new Response(range.isPresent() ? 206 : 200), entry);
      range.ifPresent(part -> response.header("Content-Range", part.contentRange()));
      handedOn = withBody;
      return withBody
          ? response.body(download)
          : response.header("Content-Length", download.length());
    } finally {
      if (!handedOn) {
        entry.release();
      }
    }
  }

  @SuppressWarnings("JavaUtilDate") // Netty formats HTTP dates only from a Date.
  private static Response describe(Response response, Entry entry) {
    entry.headers().forEach(response::header);
    return response
        .header("ETag", Response.quoted(entry.etag()))
        .header("Last-Modified", DateFormatter.format(new Date(entry.modifiedMs())))
        .header("Accept-Ranges", "bytes");
  }

  private CompletableFuture<Response> deleteMany(Xml request, Throttle throttle) {
    List<String> keys =
        request.all("Object").stream().map(object -> Request.checkKey(object.text("Key"))).toList();
    if (keys.size() > MAX_DELETES) {
      throw new S3Error(400, "MalformedXML", "One request deletes at most 1,000 keys.");
    }
    Xml result = new Xml("DeleteResult");
    Map<Boolean, List<String>> allowed =
        keys.stream().collect(Collectors.partitioningBy(key -> throttle.allows(key, true)));
    List<String> taken = allowed.getOrDefault(true, List.of());
    for (String key : allowed.getOrDefault(false, List.of())) {
      result.add(new Xml("Error").add("Key", key).add("Code", "SlowDown"));
    }
    if (!request.text("Quiet").equals("true")) {
      taken.forEach(key -> result.add(new Xml("Deleted").add("Key", key)));
    }
    return wholeBucket.delete(taken).thenApply(_ -> Response.xml(result));
  }

  private CompletableFuture<Response> complete(Request request, Xml document) {
    List<MultipartUploads.Part> parts =
        document.all("Part").stream()
            .map(
                part ->
                    new MultipartUploads.Part(
                        Request.number("PartNumber", part.text("PartNumber")), part.text("ETag")))
            .toList();
    return uploads
        .complete(uploadId(request), parts, request.condition())
        .thenApply(etag -> uploadResult("Complete", request, "ETag", Response.quoted(etag)));
  }

  private Response uploadResult(String step, Request request, String field, String value) {
    return Response.xml(
        new Xml(step + "MultipartUploadResult")
            .add("Bucket", bucketName)
            .add("Key", request.key())
            .add(field, value));
  }

  private Response listBuckets() {
    Xml only =
        new Xml("Bucket")
            .add("Name", bucketName)
            .add("CreationDate", Lists.TIME.format(Instant.EPOCH));
    return Response.xml(new Xml("ListAllMyBucketsResult").add(new Xml("Buckets").add(only)));
  }

  private static MultipartUploads.Id uploadId(Request request) {
    return new MultipartUploads.Id(request.key(), request.parameter("uploadId"));
  }

  private static Xml document(byte[] body, String root) {
    return Xml.parse(body)
        .filter(xml -> xml.name().equals(root))
        .orElseThrow(() -> new S3Error(400, "MalformedXML", "The body is not a " + root + "."));
  }
}
