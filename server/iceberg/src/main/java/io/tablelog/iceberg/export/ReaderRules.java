package io.tablelog.iceberg.export;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MisreadFile;
import io.tablelog.core.format.TableHeader;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.iceberg.metadata.LoadResponse;
import io.tablelog.iceberg.metadata.MisreadFiles;
import java.util.List;
import java.util.regex.Pattern;

/** Keeps Iceberg's Java reader from returning wrong rows of a {@link MisreadFile}. */
public final class ReaderRules {
  /** With the value "true", a request is exempt from these rules. */
  public static final String EXEMPTION_HEADER = "X-Tablelog-Accept-All-Files";

  private static final Pattern CLIENTS_WITH_SERVER_PLANNING =
      Pattern.compile(ReaderProfile.JAVA_CLIENT_PREFIX + "(1\\.(1[1-9]|[2-9][0-9])|[2-9])\\.");

  private static final String UNINSPECTED_DESCRIPTION =
      "it has too many files of other writers to inspect all, so only Iceberg 1.11 and later can read it safely, through this catalog";

  private ReaderRules() {}

  /**
   * Returns {@code response} as {@code reader} must get it, or throws {@link
   * IllegalArgumentException} if that client could misread it.
   */
  public static LoadResponse adaptResponse(LoadResponse response, ReaderProfile reader) {
    MisreadFile file = response.misreadFile();
    if (file.getSeverity() == MisreadFile.Severity.NONE || !reader.mayMisreadFiles()) {
      return response;
    }
    if (file.getSeverityValue() <= MisreadFile.Severity.FILTERED_READS_VALUE
        && CLIENTS_WITH_SERVER_PLANNING.matcher(reader.clientVersion()).lookingAt()) {
      return response.selectServerPlanning();
    }
    throw createRefusal(file);
  }

  /**
   * Throws {@link IllegalArgumentException} if the Java reader could misread one of the planned
   * {@code files} after a load that inspected no file. Blocks.
   */
  public static void checkPlannedFiles(
      ExportedTable table, List<DataFile> files, IcebergLayout layout, TableHeader head) {
    MisreadFile file = table.resources().misreadFiles().searchFooters(files, layout, head);
    // Only the load of a table with imports disables the vectorized reader in advance.
    if (file.getSeverity() == MisreadFile.Severity.ALL_READS
        || (MisreadFiles.isConfirmed(file) && head.getImportLocationsCount() == 0)) {
      throw createRefusal(file);
    }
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
