package io.tablelog.data.input;

import com.google.common.base.Ascii;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Type;
import org.jspecify.annotations.Nullable;

/** A value that its column cannot store. It collects the column's path while it propagates. */
final class InvalidValueException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_LENGTH = 80;

  private final String columnPath;

  InvalidValueException(Field field, IllegalArgumentException cause) {
    super(cause.getMessage(), cause);
    columnPath =
        field.name() + (cause instanceof InvalidValueException child ? "." + child.columnPath : "");
  }

  IllegalArgumentException addLocation(String location) {
    return new IllegalArgumentException(
        "%s, column '%s': %s".formatted(location, columnPath, getMessage()), this);
  }

  static String quoteValue(@Nullable Object value) {
    return "'" + Ascii.truncate(String.valueOf(value), MAX_QUOTED_LENGTH, "...") + "'";
  }

  static IllegalArgumentException createMismatch(Object value, Type type, @Nullable String reason) {
    return new IllegalArgumentException(
        "%s cannot be stored as %s without change; %s".formatted(quoteValue(value), type, reason));
  }
}
