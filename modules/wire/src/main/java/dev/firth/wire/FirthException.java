package dev.firth.wire;

import org.jspecify.annotations.Nullable;

/** A refusal whose message is fit to show to the user. */
public class FirthException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  public FirthException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public FirthException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode code() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
