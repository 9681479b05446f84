package io.tablelog.iceberg.export;

import io.tablelog.core.format.MisreadFile;
import io.tablelog.iceberg.metadata.LoadResponse;
import java.util.regex.Pattern;

/** Keeps Iceberg's Java reader from returning wrong rows of a {@link MisreadFile}. */
public final class ReaderRules {
  /** With the value "true", a request is exempt from these rules. */
  public static final String EXEMPTION_HEADER = "X-Tablelog-Accept-All-Files";

  /** Spark, Flink and Trino all send this, although Trino has its own Parquet reader. */
  private static final String JAVA_CLIENT_PREFIX = "Apache Iceberg ";

  private static final Pattern CLIENTS_WITH_SERVER_PLANNING =
      Pattern.compile(JAVA_CLIENT_PREFIX + "(1\\.(1[1-9]|[2-9][0-9])|[2-9])\\.");

  private static final String UNINSPECTED_DESCRIPTION =
      "it has too many files of other writers to inspect all, so only Iceberg 1.11 and later can read it safely, through this catalog";

  private ReaderRules() {}

  /**
   * Returns {@code response} as the client with the header X-Client-Version={@code clientVersion}
   * must get it, or throws {@link IllegalArgumentException} if that client could misread it.
   */
  public static LoadResponse adaptResponse(LoadResponse response, String clientVersion) {
    MisreadFile file = response.misreadFile();
    if (file.getSeverity() == MisreadFile.Severity.NONE
        || !clientVersion.startsWith(JAVA_CLIENT_PREFIX)) {
      return response;
    }
    if (file.getSeverityValue() <= MisreadFile.Severity.FILTERED_READS_VALUE
        && CLIENTS_WITH_SERVER_PLANNING.matcher(clientVersion).lookingAt()) {
      return response.selectServerPlanning();
    }
    throw createRefusal(file);
  }

  static IllegalArgumentException createRefusal(MisreadFile file) {
    return new IllegalArgumentException(
        "Iceberg's Java reader could return wrong rows of this table: %s. Rewrite its files with `tablelog compact --all`, or send the header %s: true for another reader, such as Trino's"
            .formatted(
                file.getSeverity() == MisreadFile.Severity.UNINSPECTED
                    ? UNINSPECTED_DESCRIPTION
                    : file.getDescription(),
                EXEMPTION_HEADER));
  }
}
