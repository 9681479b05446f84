package io.tablelog.flink.connection;

import static com.google.common.base.Preconditions.checkState;

import java.util.regex.Pattern;
import org.apache.flink.runtime.util.EnvironmentInformation;

/** The Flink versions on which the connector runs. */
public final class FlinkVersions {
  /** Flink's sink runtime changed within the 1.20 series, so its first releases are excluded. */
  private static final Pattern SUPPORTED = Pattern.compile("(1\\.20\\.(?![01]\\b)|2\\.).*");

  private FlinkVersions() {}

  public static void checkRuntimeVersion() {
    checkVersion(EnvironmentInformation.getVersion());
  }

  static void checkVersion(String version) {
    checkState(
        SUPPORTED.matcher(version).matches(),
        "The Tablelog connector supports Flink 1.20 (from 1.20.2) and 2.x, but this is Flink %s",
        version);
  }
}
