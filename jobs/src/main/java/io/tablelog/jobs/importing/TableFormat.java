package io.tablelog.jobs.importing;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.jobs.parquet.WriterProfile;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Formats in which metadata, and not the listing, decides which files and rows are live. */
enum TableFormat {
  DELTA("a Delta table", "_delta_log/", "_delta_log/.*", ""),
  HUDI("a Hudi table", ".hoodie/", "\\.hoodie/.*", "hoodie_min_record_key"),
  ICEBERG(
      "an Iceberg table",
      "metadata/",
      "metadata/([^/]*\\.metadata\\.json(\\.gz)?|[^/]*-m[0-9]+\\.avro|snap-[^/]*\\.avro)",
      "iceberg.schema"),
  PAIMON("a Paimon table", "snapshot/snapshot-", "snapshot/snapshot-[0-9]+", ""),
  SPARK_SINK(
      "the output of a Spark streaming file sink", "_spark_metadata/", "_spark_metadata/.*", ""),
  DATABRICKS(
      "the output of Databricks' transactional writes", "", "_(started|committed)_[0-9]+", ""),
  HIVE_ACID(
      "a Hive transactional table", "", "(base|delta_[0-9]{7})_[0-9]{7}(_v?[0-9]+)*/[^/]+", ""),
  DUCKLAKE("a DuckLake table", "", "ducklake-[-0-9a-f]{36}[^/]*\\.parquet", "");

  private final String description;

  /** Where the metadata is below a table's root, or "" if it lies beside the data files. */
  private final String metadataPrefix;

  private final Pattern locationPattern;

  /** A footer property that marks a data file wherever it lies, or "". */
  private final String footerProperty;

  TableFormat(String description, String metadataPrefix, String keyRegex, String footerProperty) {
    this.description = description;
    this.metadataPrefix = metadataPrefix;
    this.locationPattern = Pattern.compile("/" + keyRegex + "$");
    this.footerProperty = footerProperty;
  }

  /** Returns the prefixes to list below each ancestor of an imported directory. */
  static List<String> listMetadataPrefixes() {
    return Stream.of(values())
        .map(format -> format.metadataPrefix)
        .filter(prefix -> !prefix.isEmpty())
        .toList();
  }

  /** Throws {@link IllegalArgumentException} if the object at {@code location} marks a format. */
  static void checkObject(String directory, String location) {
    for (TableFormat format : values()) {
      if (format.locationPattern.matcher(location).find()) {
        throw new IllegalArgumentException(
            "Cannot import %s: %s %s".formatted(directory, location, format.explainRefusal()));
      }
    }
  }

  /** Throws {@link IllegalArgumentException} if a data file's footer marks a format. */
  static void checkFooter(WriterProfile writer) {
    for (TableFormat format : values()) {
      checkArgument(
          format.footerProperty.isEmpty() || !writer.hasProperty(format.footerProperty),
          "the file %s",
          format.explainRefusal());
    }
  }

  private String explainRefusal() {
    return "belongs to %s, whose files may hold deleted or uncommitted rows; read the table with its own engine, and insert the rows"
        .formatted(description);
  }
}
