package io.tablelog.spark.option;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All options that one kind of operation accepts. Any other option is an error. Immutable. */
public final class OptionSet {
  private final String kind;
  private final List<OptionSpec<?>> options;
  private final List<String> sparkOptions;
  private final Map<String, String> remedies;

  private OptionSet(
      String kind,
      List<OptionSpec<?>> options,
      List<String> sparkOptions,
      Map<String, String> remedies) {
    this.kind = kind;
    this.options = options;
    this.sparkOptions = sparkOptions;
    this.remedies = remedies;
  }

  /**
   * Declares a set.
   *
   * @param kind what error messages call a member, such as "write option"
   */
  public static OptionSet of(String kind, OptionSpec<?>... options) {
    return new OptionSet(kind, List.of(options), List.of(), Map.of());
  }

  public OptionSet withOptions(List<? extends OptionSpec<?>> added) {
    return new OptionSet(
        kind,
        Stream.<OptionSpec<?>>concat(options.stream(), added.stream()).toList(),
        sparkOptions,
        remedies);
  }

  /** Also accepts options that Spark applies itself. As in Spark, only their case may vary. */
  public OptionSet withSparkOptions(String... names) {
    return new OptionSet(
        kind, options, Stream.concat(sparkOptions.stream(), Stream.of(names)).toList(), remedies);
  }

  /** Gives the error for the unsupported options {@code names} a specific {@code remedy}. */
  public OptionSet withRemedy(String remedy, String... names) {
    Map<String, String> extended = new HashMap<>(remedies);
    for (String name : names) {
      extended.put(OptionSpec.normalizeName(name), remedy);
    }
    return new OptionSet(kind, options, sparkOptions, extended);
  }

  /**
   * Validates every entry of {@code input}.
   *
   * @throws IllegalArgumentException if an option is unknown, has an invalid value, or has
   *     different values under two of its names
   */
  public OptionValues parseOptions(Map<String, String> input) {
    Map<OptionSpec<?>, String> texts = new HashMap<>();
    new TreeMap<>(input)
        .forEach(
            (key, text) -> {
              if (sparkOptions.stream().noneMatch(key::equalsIgnoreCase)) {
                OptionSpec<?> option = getOption(key);
                validateValue(option, key, text);
                String otherText = texts.put(option, text);
                checkArgument(
                    otherText == null || otherText.equals(text),
                    "The %s %s is also set under another name, to a different value",
                    kind,
                    key);
              }
            });
    return new OptionValues(texts);
  }

  private OptionSpec<?> getOption(String key) {
    return options.stream()
        .filter(option -> option.matchesKey(key))
        .findFirst()
        .orElseThrow(() -> createUnsupportedError(key));
  }

  /** Omits the option's value, which may be a credential. */
  private IllegalArgumentException createUnsupportedError(String key) {
    List<String> names =
        Stream.concat(options.stream().map(OptionSpec::name), sparkOptions.stream()).toList();
    String remedy =
        remedies.getOrDefault(OptionSpec.normalizeName(key), "the supported ones are " + names);
    return new IllegalArgumentException(
        "The %s %s is not supported by Tablelog; %s".formatted(kind, key, remedy));
  }

  private void validateValue(OptionSpec<?> option, String key, String text) {
    try {
      checkArgument(text != null);
      var unused = option.parser().apply(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "The %s %s=%s is not supported by Tablelog; expected %s"
              .formatted(kind, key, text, option.expectedValue()),
          e);
    }
  }
}
