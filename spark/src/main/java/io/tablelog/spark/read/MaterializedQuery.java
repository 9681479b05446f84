package io.tablelog.spark.read;

import com.google.common.base.Suppliers;
import io.tablelog.spark.session.DriverResources;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.CatalogV2Util;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.datasources.v2.PartitionReaderFromIterator;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.apache.spark.storage.StorageLevel;

/**
 * A relation that runs a query once, and gives the same rows to every scan. The rows are stored on
 * executors without their lineage, so if they are lost a scan fails instead of computing other
 * rows. Columns are named by position, because a query's names need not be unique.
 */
public final class MaterializedQuery implements SupportsRead {
  private final Column[] columns;
  private final Supplier<QueryExecution> query;
  private final Supplier<RDD<InternalRow>> rows = Suppliers.memoize(this::computeRows);

  public MaterializedQuery(LogicalPlan plan) {
    SparkSession session = SparkSession.active();
    StructField[] fields = plan.schema().fields();
    this.columns =
        IntStream.range(0, fields.length)
            .mapToObj(
                index ->
                    Column.create("c" + index, fields[index].dataType(), fields[index].nullable()))
            .toArray(Column[]::new);
    this.query = Suppliers.memoize(() -> Dataset.ofRows(session, plan).queryExecution());
  }

  /** Returns the optimized plan that computes the rows. */
  public LogicalPlan getPlan() {
    return query.get().optimizedPlan();
  }

  /** Runs the query, unless it has run. Its rows stay until this thread's SQL execution ends. */
  public void materializeRows() {
    var unused = rows.get();
  }

  private RDD<InternalRow> computeRows() {
    RDD<InternalRow> result = query.get().toRdd().toJavaRDD().map(InternalRow::copy).rdd();
    // A second replica lets a statement outlive one executor.
    result.persist(
        result.context().isLocal()
            ? StorageLevel.MEMORY_AND_DISK()
            : StorageLevel.MEMORY_AND_DISK_2());
    DriverResources.getCurrent()
        .runAfterExecution(() -> result.context().unpersistRDD(result.id(), false));
    result.localCheckpoint().count();
    return result;
  }

  @Override
  public String name() {
    return "materialized query";
  }

  @Override
  public Column[] columns() {
    return columns.clone();
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.BATCH_READ);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    return StoredRowScan::new;
  }

  private final class StoredRowScan implements Batch, SupportsReportStatistics {
    @Override
    public StructType readSchema() {
      return CatalogV2Util.v2ColumnsToStructType(columns);
    }

    @Override
    public Statistics estimateStatistics() {
      return new FileScan.SizeEstimate(
          OptionalLong.of((long) getPlan().stats().sizeInBytes().doubleValue()),
          OptionalLong.empty());
    }

    /**
     * With the default mode, Spark would ask for the partitions while it plans, also in EXPLAIN.
     */
    @Override
    public ColumnarSupportMode columnarSupportMode() {
      return ColumnarSupportMode.UNSUPPORTED;
    }

    @Override
    public Batch toBatch() {
      return this;
    }

    @Override
    public InputPartition[] planInputPartitions() {
      return Arrays.stream(rows.get().partitions())
          .map(StoredPartition::new)
          .toArray(InputPartition[]::new);
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
      return new StoredRowReaderFactory(rows.get());
    }
  }

  private record StoredPartition(org.apache.spark.Partition partition) implements InputPartition {}

  private record StoredRowReaderFactory(RDD<InternalRow> rows) implements PartitionReaderFactory {
    @Override
    public PartitionReader<InternalRow> createReader(InputPartition input) {
      return new PartitionReaderFromIterator<>(
          rows.iterator(((StoredPartition) input).partition(), TaskContext.get()));
    }
  }
}
