package io.tablelog.spark.read;

import static io.tablelog.spark.session.Interrupts.callInterruptibly;

import com.google.common.math.LongMath;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.OptionalLong;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.connector.read.SupportsRuntimeV2Filtering;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** A scan of the files of one version that may match a predicate. */
public abstract class FileScan
    implements Scan, Batch, SupportsReportStatistics, SupportsRuntimeV2Filtering {
  private final TableVersion version;
  private final StructType readSchema;
  private final Predicate predicate;
  private final List<Filter> rowGroupFilters;
  private @Nullable List<DataFile> files;

  record SizeEstimate(OptionalLong sizeInBytes, OptionalLong numRows) implements Statistics {}

  FileScan(
      TableVersion version,
      StructType readSchema,
      Predicate predicate,
      List<Filter> rowGroupFilters) {
    this.version = version;
    this.readSchema = readSchema;
    this.predicate = predicate;
    this.rowGroupFilters = rowGroupFilters;
  }

  public TableVersion getVersion() {
    return version;
  }

  /** Returns the scan's read set. Runtime filters do not narrow it. */
  public Predicate getPredicate() {
    return predicate;
  }

  /** Returns the planned files, without those that {@link #retainFiles} has removed. */
  public synchronized List<DataFile> getFiles() {
    if (files == null) {
      files = planFiles();
    }
    return files;
  }

  List<DataFile> planFiles() {
    return callInterruptibly(() -> version.snapshot().scanFiles(predicate));
  }

  synchronized void retainFiles(java.util.function.Predicate<DataFile> condition) {
    files = getFiles().stream().filter(condition).toList();
  }

  @Override
  public StructType readSchema() {
    return readSchema;
  }

  @Override
  public String description() {
    return "version=%d, predicate=%s".formatted(version.snapshot().getVersion(), predicate);
  }

  @Override
  public Statistics estimateStatistics() {
    long rowCount = getFiles().stream().mapToLong(DataFile::getLiveRowCount).sum();
    return new SizeEstimate(
        OptionalLong.of(
            LongMath.saturatedMultiply(rowCount, Math.max(1, readSchema.defaultSize()))),
        OptionalLong.of(rowCount));
  }

  @Override
  public ColumnarSupportMode columnarSupportMode() {
    return ColumnarSupportMode.SUPPORTED;
  }

  @Override
  public Batch toBatch() {
    return this;
  }

  @Override
  public InputPartition[] planInputPartitions() {
    return planTasks(getFiles());
  }

  InputPartition[] planTasks(List<DataFile> selectedFiles) {
    return FileTask.planTasks(selectedFiles, createFactory()::readsFile);
  }

  @Override
  public PartitionReaderFactory createReaderFactory() {
    return createFactory();
  }

  FileReaderFactory createFactory() {
    return FileReaderFactory.createFactory(version, readSchema, rowGroupFilters);
  }
}
