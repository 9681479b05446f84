package io.tablelog.spark.option;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.network.util.JavaUtils;

/**
 * One option. Names are compared without case, hyphens and underscores, so {@code writer-id} also
 * matches {@code writerId} and {@code writer_id}.
 *
 * @param aliases other formats' names for the option
 * @param expectedValue describes the valid values, for error messages
 * @param parser throws {@link IllegalArgumentException} for an invalid value
 */
public record OptionSpec<T>(
    String name, List<String> aliases, String expectedValue, Function<String, T> parser) {

  public static <T> OptionSpec<T> of(
      String name, String expectedValue, Function<String, T> parser) {
    return new OptionSpec<>(name, List.of(), expectedValue, parser);
  }

  public static OptionSpec<String> ofText(String name) {
    return of(name, "text that is not empty", text -> text).requireValue(text -> !text.isBlank());
  }

  /** Declares an option whose value is one of {@code choices}, which are in lower case. */
  public static OptionSpec<String> ofChoice(String name, String... choices) {
    return of(name, String.join(" or ", choices), text -> text.toLowerCase(Locale.ROOT))
        .requireValue(List.of(choices)::contains);
  }

  public static OptionSpec<Boolean> ofBoolean(String name) {
    OptionSpec<String> choice = ofChoice(name, "true", "false");
    return of(name, choice.expectedValue, choice.parser.andThen(Boolean::valueOf));
  }

  public static OptionSpec<Long> ofLong(String name, long minimum) {
    return OptionSpec.<Long>of(name, "an integer of at least " + minimum, Long::valueOf)
        .requireValue(value -> value >= minimum);
  }

  public static OptionSpec<Long> ofByteCount(String name) {
    return of(name, "a positive size such as 128m", JavaUtils::byteStringAsBytes)
        .requireValue(value -> value > 0);
  }

  /** Declares a duration in Spark's syntax. A number without a unit means milliseconds. */
  public static OptionSpec<Duration> ofDuration(String name) {
    return of(
            name,
            "a duration such as 30s or 10min",
            text -> Duration.ofMillis(JavaUtils.timeStringAsMs(text)))
        .requireValue(value -> !value.isNegative());
  }

  public OptionSpec<T> withAliases(String... otherNames) {
    return new OptionSpec<>(name, List.of(otherNames), expectedValue, parser);
  }

  /** Returns this option, restricted to the values that satisfy {@code condition}. */
  public OptionSpec<T> requireValue(Predicate<T> condition) {
    return new OptionSpec<>(
        name,
        aliases,
        expectedValue,
        parser.andThen(
            value -> {
              checkArgument(condition.test(value));
              return value;
            }));
  }

  public boolean matchesKey(String key) {
    return Stream.concat(Stream.of(name), aliases.stream())
        .map(OptionSpec::normalizeName)
        .anyMatch(normalizeName(key)::equals);
  }

  static String normalizeName(String name) {
    return CharMatcher.anyOf("-_").removeFrom(name).toLowerCase(Locale.ROOT);
  }
}
