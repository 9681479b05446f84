package io.tablelog.core.service;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.errorprone.annotations.CanIgnoreReturnValue;

/** The rule for table names, each of which is one directory of the warehouse. */
public final class TableNames {
  private static final int MAX_LENGTH = 128;
  private static final CharMatcher FIRST =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.inRange('0', '9'))
          .or(CharMatcher.is('_'));
  private static final CharMatcher REST = FIRST.or(CharMatcher.is('-'));

  private TableNames() {}

  public static boolean isValid(String name) {
    return !name.isEmpty()
        && name.length() <= MAX_LENGTH
        && FIRST.matches(name.charAt(0))
        && REST.matchesAllOf(name);
  }

  /** Returns {@code name}, or throws {@link IllegalArgumentException} if it is not valid. */
  @CanIgnoreReturnValue
  public static String validateName(String name) {
    if (!isValid(name)) {
      throw new IllegalArgumentException(
          "Invalid table name \"%s\": use 1 to %d ASCII letters, digits, \"_\" and \"-\", not starting with \"-\""
              .formatted(Ascii.truncate(name, MAX_LENGTH, "..."), MAX_LENGTH));
    }
    return name;
  }
}
