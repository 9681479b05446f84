package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

/** The rule for text that the log stores. */
public final class Utf8Text {
  private Utf8Text() {}

  /**
   * Throws {@link IllegalArgumentException} if {@code text} has an unpaired surrogate. UTF-8
   * encoders write each one as "?", which would make distinct texts equal.
   */
  public static void checkEncodable(String name, String text) {
    checkArgument(
        text.codePoints()
            .noneMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE),
        "%s contains an unpaired surrogate: '%s'",
        name,
        text);
  }
}
