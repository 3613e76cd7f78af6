package dev.firth.imports.footer;

import com.google.errorprone.annotations.FormatMethod;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import org.jspecify.annotations.Nullable;

/** Why a Parquet file cannot be part of a table as it stands. The message calls the file "it". */
public final class Misfit extends RuntimeException {
  private static final long serialVersionUID = 1L;

  @FormatMethod
  public Misfit(String format, @Nullable Object... values) {
    super(String.format(format, values));
  }

  /** The refusal to show to the user. */
  public FirthException of(String file) {
    return new FirthException(ErrorCode.INVALID, "File " + file + " is refused: " + getMessage());
  }
}
