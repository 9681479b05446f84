package io.tablelog.jobs.importing;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.log.LogFile;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.parquet.format.WriterProfile;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Formats in which metadata, and not the listing, decides which files and rows are live. */
enum TableFormat {
  DELTA(
      "a Delta table",
      "_delta_log/",
      "(_delta_log/.*|_change_data/.*|deletion_vector_[-0-9a-f]{36}\\.bin)",
      WriterProfile::isDeltaWriter),
  HUDI(
      "a Hudi table",
      ".hoodie/",
      "\\.hoodie/.*",
      writer -> writer.hasProperty("hoodie_min_record_key")),
  ICEBERG(
      "an Iceberg table",
      "metadata/",
      "metadata/([^/]*\\.metadata\\.json(\\.gz)?|[^/]*-m[0-9]+\\.avro|snap-[^/]*\\.avro)",
      writer -> writer.hasProperty("iceberg.schema")),
  PYICEBERG(
      "an Iceberg table that pyiceberg wrote",
      "",
      "([01]{8}-)?[0-9]{5}-[0-9]+-[-0-9a-f]{36}\\.parquet"),
  PAIMON("a Paimon table", "snapshot/snapshot-", "snapshot/snapshot-[0-9]+"),
  SPARK_SINK("the output of a Spark streaming file sink", "_spark_metadata/", "_spark_metadata/.*"),
  DATABRICKS("the output of Databricks' transactional writes", "", "_(started|committed)_[0-9]+"),
  HIVE_ACID("a Hive transactional table", "", "(base|delta_[0-9]{7})_[0-9]{7}(_v?[0-9]+)*/[^/]+"),
  DUCKLAKE("a DuckLake table", "", "ducklake-[-0-9a-f]{36}[^/]*\\.parquet"),
  ADOPTED("a Tablelog table that has adopted it", "", MigrationSources.OWNER_MARKER_NAME),
  TABLELOG(
      "a Tablelog table", "", Pattern.quote(LogFile.getKey(1)), WriterProfile::isTablelogDataFile);

  private static final Pattern SPARK_FILE_NAME =
      Pattern.compile("(?:^|/)part-[0-9]{5,}-([-0-9a-f]{36})[-.]c[0-9]{3}[^/]*$");

  private final String description;

  /** Where the metadata is below a table's root, or "" if it lies beside the data files. */
  private final String metadataPrefix;

  private final Pattern locationPattern;

  /** Recognizes a data file by its footer, wherever it is stored. */
  @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
  private final Predicate<WriterProfile> footerPredicate;

  TableFormat(String description, String metadataPrefix, String keyRegex) {
    this(description, metadataPrefix, keyRegex, writer -> false);
  }

  TableFormat(
      String description,
      String metadataPrefix,
      String keyRegex,
      Predicate<WriterProfile> footerPredicate) {
    this.description = description;
    this.metadataPrefix = metadataPrefix;
    this.locationPattern = Pattern.compile("/" + keyRegex + "$");
    this.footerPredicate = footerPredicate;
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
      checkArgument(!format.footerPredicate.test(writer), "the file %s", format.explainRefusal());
    }
  }

  /**
   * Returns whether {@code keys} are named as Delta names its files. Spark's own writer has the
   * same pattern, but puts one UUID in all files of a job, where Delta draws one for each file.
   */
  static boolean hasDeltaFileNames(List<String> keys) {
    List<String> uuids =
        keys.stream()
            .map(SPARK_FILE_NAME::matcher)
            .filter(Matcher::find)
            .map(match -> match.group(1))
            .toList();
    return !uuids.isEmpty() && new HashSet<>(uuids).size() == uuids.size();
  }

  private String explainRefusal() {
    return "belongs to %s, whose files may hold deleted or uncommitted rows; read the table with its own engine, and insert the rows"
        .formatted(description);
  }
}
