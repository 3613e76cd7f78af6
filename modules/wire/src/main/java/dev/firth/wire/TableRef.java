package dev.firth.wire;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One table. The UUID tells it from others that had, or will have, the same name. */
public record TableRef(UUID uuid, TableName name) {
  @Override
  public int hashCode() {
    return uuid.hashCode();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableRef that && uuid.equals(that.uuid);
  }

  @Override
  public String toString() {
    return name.toString();
  }
}
