package io.tablelog.sequencer;

import com.google.common.base.Ascii;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The values of an operation column. Internal to Tablelog's modules. */
public final class OperationCodes {
  private static final Set<String> DELETE_CODES = Set.of("d", "delete");
  private static final Set<String> UPSERT_CODES =
      Set.of("", "c", "i", "r", "u", "insert", "update", "upsert");

  private OperationCodes() {}

  /**
   * Returns false for an upsert, and throws {@link IllegalArgumentException} for an unknown {@code
   * value}.
   */
  public static boolean isDelete(String columnName, @Nullable Object value) {
    String code = Ascii.toLowerCase(Objects.toString(value, "").strip());
    if (!DELETE_CODES.contains(code) && !UPSERT_CODES.contains(code)) {
      throw new IllegalArgumentException(
          "Column '%s' has the operation '%s'; expected d or delete, or for an upsert c, i, r, u, insert, update, upsert or null"
              .formatted(columnName, Ascii.truncate(code, 40, "...")));
    }
    return DELETE_CODES.contains(code);
  }
}
