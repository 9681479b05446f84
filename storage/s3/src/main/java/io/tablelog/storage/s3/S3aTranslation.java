package io.tablelog.storage.s3;

import static io.tablelog.storage.s3.S3aSettings.BUCKET_PREFIX;
import static io.tablelog.storage.s3.S3aSettings.PREFIX;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The S3A options of one bucket, and the variables that result from them. Related settings are
 * taken together from one source: the {@code fs.s3a.bucket.NAME.*} settings, or else the variables,
 * or else the global {@code fs.s3a.*} settings.
 */
final class S3aTranslation {
  private final String bucket;
  private final Variables source;
  private final Map<String, String> translated;

  S3aTranslation(Map<String, String> settings, String bucket) {
    this.bucket = bucket;
    this.source = new Variables(settings);
    this.translated = new HashMap<>(settings);
  }

  Map<String, String> getVariables() {
    return translated;
  }

  Optional<String> findVariable(String... names) {
    return new Variables(translated).findValue(names);
  }

  void setVariable(String name, String value) {
    translated.put(name, value);
  }

  boolean hasBucketOption(String option) {
    return source.findValue(getBucketKey(option)).isPresent();
  }

  /** Returns whether {@code option} is set and has priority over {@code variables}. */
  boolean hasPriority(String option, String... variables) {
    return hasBucketOption(option)
        || (source.findValue(PREFIX + option).isPresent() && source.findValue(variables).isEmpty());
  }

  /** Returns whether one of {@code options} has priority, and if so, removes {@code variables}. */
  boolean selectGroup(List<String> options, String... variables) {
    boolean isSelected = options.stream().anyMatch(option -> hasPriority(option, variables));
    if (isSelected) {
      List.of(variables).forEach(translated::remove);
    }
    return isSelected;
  }

  void translateOption(String option, String variable, UnaryOperator<String> conversion) {
    if (selectGroup(List.of(option), variable)) {
      setVariable(variable, conversion.apply(findOption(option).orElseThrow()));
    }
  }

  void copyOption(String option, String variable) {
    setVariable(variable, findOption(option).orElse(""));
  }

  /**
   * Throws if {@code option} has priority over {@code variables} and does not match the regular
   * expression {@code acceptedValues}.
   */
  void refuseOption(String option, String acceptedValues, String... variables) {
    if (hasPriority(option, variables)) {
      String value = findOption(option).orElseThrow();
      if (!value.matches("(?i)" + acceptedValues)) {
        throw createRefusal(option, value, variables[0]);
      }
    }
  }

  IllegalArgumentException createRefusal(String option, String value, String variable) {
    return new IllegalArgumentException(
        hasBucketOption(option)
            ? "%s=%s is not supported by Tablelog; remove it".formatted(getBucketKey(option), value)
            : "%s=%s is not supported by Tablelog; remove it, or override it with the variable %s"
                .formatted(PREFIX + option, value, variable));
  }

  /**
   * Returns the bucket's value of any of the synonymous {@code options}, or else the global one.
   */
  Optional<String> findOption(String... options) {
    return source.findValue(
        Stream.concat(
                Stream.of(options).map(this::getBucketKey), Stream.of(options).map(PREFIX::concat))
            .toArray(String[]::new));
  }

  boolean isEnabled(String option, boolean defaultValue) {
    return source
        .findBoolean(getBucketKey(option))
        .or(() -> source.findBoolean(PREFIX + option))
        .orElse(defaultValue);
  }

  static String addScheme(String address, boolean usesTls) {
    return address.contains("://") ? address : (usesTls ? "https://" : "http://") + address;
  }

  private String getBucketKey(String option) {
    return BUCKET_PREFIX + bucket + "." + option;
  }
}
