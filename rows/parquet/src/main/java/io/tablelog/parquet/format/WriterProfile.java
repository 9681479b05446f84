package io.tablelog.parquet.format;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.parquet.format.FileMetaData;

/** What a footer reveals about the program that wrote the file, and so about its values. */
public final class WriterProfile {
  /** The footer key that marks a data file which DuckDB wrote for Tablelog. */
  public static final String TABLELOG_PROPERTY = "tablelog.data-file";

  private static final Pattern NUMERIC_DECIMAL_WRITERS =
      Pattern.compile("parquet-mr|parquet-java|parquet-cpp-arrow|DuckDB|tablelog");
  private static final Pattern OLD_DUCKDB = Pattern.compile("DuckDB($| version v[01]\\.)");
  private static final Pattern LEGACY_SPARK = Pattern.compile("[12]\\.");
  private static final Pattern LEGACY_INT96_SPARK = Pattern.compile("[12]\\.|3\\.0\\.");

  private static final Pattern DELTA_COLUMN =
      Pattern.compile("\"delta\\.columnMapping\\.|col-[-0-9a-f]{36}\"");
  private static final String SPARK_SCHEMA = "org.apache.spark.sql.parquet.row.metadata";

  private final String createdBy;
  private final String rootName;
  private final Map<String, String> properties = new HashMap<>();

  WriterProfile(FileMetaData metadata) {
    this.createdBy = String.valueOf(metadata.getCreated_by());
    this.rootName = metadata.getSchemaSize() == 0 ? "" : metadata.getSchema().get(0).getName();
    if (metadata.isSetKey_value_metadata()) {
      metadata
          .getKey_value_metadata()
          .forEach(entry -> properties.put(entry.getKey(), String.valueOf(entry.getValue())));
    }
  }

  /** Returns whether the footer's key-value metadata has {@code key}. */
  public boolean hasProperty(String key) {
    return properties.containsKey(key);
  }

  public boolean isTablelog() {
    return createdBy.startsWith("tablelog ");
  }

  /**
   * Returns whether Tablelog wrote the file, directly or through DuckDB. {@link #TABLELOG_PROPERTY}
   * is not sufficient, because pyarrow copies the footer keys of its input to its output.
   */
  public boolean isTablelogDataFile() {
    return isTablelog() || (createdBy.startsWith("DuckDB") && hasProperty(TABLELOG_PROPERTY));
  }

  /** Returns whether the offset indexes are known to be right. A wrong one would misplace rows. */
  public boolean hasReliableOffsetIndexes() {
    return isTablelog()
        || createdBy.startsWith("parquet-mr")
        || createdBy.startsWith("parquet-java");
  }

  /** Returns whether delta-rs, or Delta with column mapping or row tracking, wrote the file. */
  public boolean isDeltaWriter() {
    return createdBy.startsWith("delta-rs")
        || DELTA_COLUMN.matcher(properties.getOrDefault(SPARK_SCHEMA, "")).find();
  }

  /** Returns whether the writer may have named the directory of a null string {@code NULL}. */
  public boolean mayWriteNullAsText() {
    return OLD_DUCKDB.matcher(createdBy).lookingAt();
  }

  /**
   * Several writers have compared decimals in byte arrays as plain bytes, although they declare the
   * numeric order: Arrow before 4.0 ("parquet-cpp version"), ClickHouse, arrow-rs and parquet-go.
   */
  boolean comparesDecimalsNumerically() {
    return NUMERIC_DECIMAL_WRITERS.matcher(createdBy).lookingAt();
  }

  /** Returns whether the headers of data pages may have statistics, which no footer shows. */
  boolean mayWritePageHeaderStatistics() {
    return !isTablelog() && !createdBy.startsWith("DuckDB");
  }

  /**
   * Returns whether a chunk with NaN values has no {@code max_value}, has NaN as one, or counts
   * them.
   */
  boolean omitsBoundsWithNan() {
    return isTablelogDataFile() || createdBy.startsWith("parquet-mr version");
  }

  /** Returns whether the writer cannot produce a string that is not valid UTF-8. */
  boolean validatesStrings() {
    return createdBy.startsWith("DuckDB");
  }

  /** Returns whether old values of {@code leaf} may be in the Julian calendar. */
  boolean mayUseLegacyCalendar(LeafColumn leaf) {
    String sparkVersion = getSparkVersion();
    if (!sparkVersion.isEmpty()) {
      return leaf.isInt96()
          ? hasProperty("org.apache.spark.legacyINT96")
              || LEGACY_INT96_SPARK.matcher(sparkVersion).lookingAt()
          : hasProperty("org.apache.spark.legacyDateTime")
              || LEGACY_SPARK.matcher(sparkVersion).lookingAt();
    }
    // Hive's property describes only its dates.
    String proleptic = properties.get("writer.date.proleptic");
    return proleptic == null
        ? rootName.equals("hive_schema")
        : leaf.isInt96() || !proleptic.equals("true");
  }

  /** Returns the version of Spark, or "" for another writer. Early ones record only a schema. */
  private String getSparkVersion() {
    return properties.getOrDefault(
        "org.apache.spark.version", hasProperty(SPARK_SCHEMA) ? "2.0.0" : "");
  }
}
