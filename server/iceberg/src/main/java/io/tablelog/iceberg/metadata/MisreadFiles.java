package io.tablelog.iceberg.metadata;

import static io.tablelog.core.schema.TableProperties.ICEBERG_SERVER_PLANNING;

import io.tablelog.core.format.MisreadFile;
import io.tablelog.core.schema.TableDefinition;
import java.util.Comparator;
import java.util.stream.Stream;

/** Combines the findings about files that Iceberg's Java reader misreads. */
public final class MisreadFiles {
  private MisreadFiles() {}

  /** Returns whether {@code file} is known or declared to be misread, rather than uninspected. */
  public static boolean isConfirmed(MisreadFile file) {
    return file.getSeverityValue() > MisreadFile.Severity.UNINSPECTED_VALUE;
  }

  /** Returns the default instance if there are no {@code files}. */
  public static MisreadFile findMostSevere(Stream<MisreadFile> files) {
    return files
        .max(Comparator.comparingInt(MisreadFile::getSeverityValue))
        .orElse(MisreadFile.getDefaultInstance());
  }

  /** Returns {@code found}, or else the finding that a property of {@code definition} declares. */
  public static MisreadFile applyProperty(MisreadFile found, TableDefinition definition) {
    return !isConfirmed(found)
            && "true".equals(definition.getProperties().get(ICEBERG_SERVER_PLANNING))
        ? MisreadFile.newBuilder()
            .setSeverity(MisreadFile.Severity.FILTERED_READS)
            .setDescription(
                "it has the property "
                    + ICEBERG_SERVER_PLANNING
                    + "=true, which you may remove after a rewrite")
            .build()
        : found;
  }
}
