package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.SchemaChange;
import java.util.List;
import java.util.function.BiFunction;

/** Parses option values in which a name may be quoted. */
public final class QuotedNames {
  private QuotedNames() {}

  /** Splits at the first {@code separator} outside a double-quoted name. */
  public static <T> T parsePair(
      String text, char separator, BiFunction<String, String, T> factory) {
    boolean quoted = false;
    for (int index = 0; index < text.length(); index++) {
      quoted ^= text.charAt(index) == '"';
      if (!quoted && text.charAt(index) == separator) {
        return factory.apply(text.substring(0, index), text.substring(index + 1));
      }
    }
    throw new IllegalArgumentException(
        "Expected two parts separated by '%s', but got '%s'".formatted(separator, text));
  }

  /** Removes the quotes of a name that has them. Any other text is the name itself. */
  public static String unquoteName(String text) {
    if (!text.startsWith("\"") && !text.startsWith("`")) {
      return text;
    }
    List<String> path = SchemaChange.parsePath(text);
    checkArgument(path.size() == 1, "Expected one name, but got the path %s", text);
    return path.get(0);
  }
}
