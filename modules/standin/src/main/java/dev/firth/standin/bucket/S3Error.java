package dev.firth.standin.bucket;

/** A refusal, as S3 would word it. */
public final class S3Error extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String code;

  public S3Error(int status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    this.code = code;
  }

  public static S3Error invalid(String message) {
    return new S3Error(400, "InvalidArgument", message);
  }

  public static S3Error noSuchKey() {
    return new S3Error(404, "NoSuchKey", "The key does not exist.");
  }

  public static S3Error preconditionFailed() {
    return new S3Error(412, "PreconditionFailed", "The request's condition does not hold.");
  }

  public static S3Error notImplemented(String what) {
    return new S3Error(501, "NotImplemented", "The stand-in store does not support " + what + ".");
  }

  public static S3Error unavailable(String message) {
    return new S3Error(503, "ServiceUnavailable", message);
  }

  public int status() {
    return status;
  }

  public String code() {
    return code;
  }
}
