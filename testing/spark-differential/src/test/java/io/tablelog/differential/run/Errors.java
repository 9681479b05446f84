package io.tablelog.differential.run;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.spark.SparkThrowable;

/** Classifies the exceptions of failed steps. */
final class Errors {
  private static final int MAX_CAUSE_LENGTH = 70;

  private Errors() {}

  /**
   * Returns whether Spark or Tablelog raised {@code error} deliberately, with a message for users.
   */
  static boolean isClearRefusal(Throwable error) {
    List<Throwable> chain = Throwables.getCausalChain(error);
    Throwable rootCause = findRootCause(error);
    return chain.stream()
            .noneMatch(cause -> findCondition(cause).orElse("").startsWith("INTERNAL_ERROR"))
        && !Strings.isNullOrEmpty(rootCause.getMessage())
        && ((findCondition(rootCause).isPresent() && rootCause.getCause() == null)
            || isRaisedByTablelog(rootCause));
  }

  private static boolean isRaisedByTablelog(Throwable error) {
    if (error instanceof IllegalArgumentException
        || error instanceof IllegalStateException
        || error instanceof UnsupportedOperationException) {
      return Arrays.stream(error.getStackTrace())
          .map(StackTraceElement::getClassName)
          .dropWhile(className -> className.endsWith(".Preconditions"))
          .limit(1)
          .anyMatch(Errors::isTablelogClass);
    }
    return isTablelogClass(error.getClass().getName());
  }

  private static boolean isTablelogClass(String className) {
    return className.startsWith("io.tablelog.");
  }

  /** Returns Spark's error condition, or else the start of the message without its numbers. */
  static String describeCause(Throwable error) {
    Throwable rootCause = findRootCause(error);
    String message =
        Strings.nullToEmpty(rootCause.getMessage())
            .lines()
            .findFirst()
            .orElse(rootCause.toString());
    return findCondition(rootCause)
        .filter(condition -> !condition.startsWith("_LEGACY"))
        .orElseGet(
            () -> Ascii.truncate(message.replaceAll("\\S*\\d\\S*", "#"), MAX_CAUSE_LENGTH, "..."));
  }

  /** Returns the innermost cause that has a message. */
  private static Throwable findRootCause(Throwable error) {
    return Throwables.getCausalChain(error).stream()
        .reduce(error, (outer, inner) -> inner.getMessage() == null ? outer : inner);
  }

  private static Optional<String> findCondition(Throwable error) {
    return error instanceof SparkThrowable sparkError
        ? Optional.ofNullable(sparkError.getCondition())
        : Optional.empty();
  }
}
