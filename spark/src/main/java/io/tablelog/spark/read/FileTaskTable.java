package io.tablelog.spark.read;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.spark.convert.SparkPredicates;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;

/** A relation over given files, for procedures that choose their own inputs. */
public final class FileTaskTable implements SupportsRead {
  private final TableVersion version;
  private final List<DataFile> files;
  private final InputPartition[] tasks;

  private FileTaskTable(TableVersion version, List<DataFile> files, InputPartition[] tasks) {
    this.version = version;
    this.files = files;
    this.tasks = tasks;
  }

  /** Returns the table's columns and its {@link FileColumn}. A task reads whole files. */
  public static Dataset<Row> readFiles(TableVersion version, List<DataFile> files) {
    return new FileTaskTable(version, files, FileTask.planTasks(files, false)).toDataset();
  }

  /** Reads as {@link #readFiles} does, with one Spark partition for each group. */
  public static Dataset<Row> readGroups(TableVersion version, List<List<DataFile>> groups) {
    return new FileTaskTable(
            version,
            groups.stream().flatMap(List::stream).toList(),
            groups.stream().map(FileTask::ofFiles).toArray(InputPartition[]::new))
        .toDataset();
  }

  private Dataset<Row> toDataset() {
    return org.apache.spark.sql.classic.Dataset.ofRows(
        org.apache.spark.sql.classic.SparkSession.active(),
        DataSourceV2Relation.create(this, Option.empty(), Option.empty()));
  }

  @Override
  public String name() {
    return version.table().getName();
  }

  @Override
  public Column[] columns() {
    return Stream.concat(
            version.getSchema().getFields().stream()
                .map(
                    field ->
                        Column.create(
                            field.name(),
                            SparkSchemas.toSparkType(field.type()),
                            field.nullable())),
            Stream.of(
                Column.create(
                    FileColumn.forSchema(version.getSchema()).name(), DataTypes.StringType, false)))
        .toArray(Column[]::new);
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.BATCH_READ);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    return new TablelogScanBuilder(version.getSchema()) {
      @Override
      public Scan build() {
        return new FixedScan(
            getReadSchema(),
            SparkPredicates.convertConservatively(version.getCommittedSchema(), getPredicates()));
      }
    };
  }

  private final class FixedScan extends FileScan {
    FixedScan(StructType readSchema, Predicate predicate) {
      super(version, readSchema, predicate, List.of());
    }

    @Override
    public synchronized List<DataFile> getFiles() {
      return files;
    }

    @Override
    public InputPartition[] planInputPartitions() {
      return tasks;
    }

    @Override
    public NamedReference[] filterAttributes() {
      return new NamedReference[0];
    }

    @Override
    public void filter(org.apache.spark.sql.connector.expressions.filter.Predicate[] conjuncts) {}
  }
}
