package io.tablelog.spark.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;

/** The declaration of the version of a write's target from which its input was computed. */
public final class ReadVersions {
  /** The value of {@code none}, which declares that the input does not depend on the target. */
  static final long NONE = 0;

  private static final OptionSpec<Long> VERSION_NUMBER = OptionSpec.ofLong("read-version", 1);

  public static final OptionSpec<Long> OPTION =
      OptionSpec.of(
          VERSION_NUMBER.name(),
          "a version number or none",
          text -> text.equalsIgnoreCase("none") ? NONE : VERSION_NUMBER.parser().apply(text));

  /** The session's default for {@link #OPTION}, until its next commit. */
  public static final String SETTING = "spark.tablelog.read-version";

  private ReadVersions() {}

  /**
   * Refuses {@code operation}, whose commit can validate no read, while the session declares one.
   */
  public static void checkNoDeclaredRead(String operation) {
    findReadVersion(Map.of())
        .ifPresent(
            version ->
                checkArgument(
                    version == NONE,
                    "An %s cannot validate %s=%s; unset it, or insert the files' rows with a statement instead",
                    operation,
                    SETTING,
                    version));
  }

  /** Returns the declaration of {@code options}, or else of the session. */
  static Optional<Long> findReadVersion(Map<String, String> options) {
    Map<String, String> declared = Maps.filterKeys(options, OPTION::matchesKey);
    var settings = SparkSession.active().conf();
    return OptionSet.of("write option", OPTION)
        .parseOptions(
            declared.isEmpty() && settings.contains(SETTING)
                ? Map.of(OPTION.name(), settings.get(SETTING))
                : declared)
        .findValue(OPTION);
  }
}
