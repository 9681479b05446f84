package io.tablelog.spark.read;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.spark.convert.HiddenColumn;
import io.tablelog.spark.parquet.VectorizedFileReader;
import io.tablelog.spark.session.TableFiles;
import io.tablelog.spark.session.TableVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnarBatch;

/**
 * Creates the readers of a scan. A file's identity partition columns and the file column are
 * constants from the log, because imported files do not contain them.
 *
 * @param readsPositions whether a column of {@code readSchema} depends on the position of its row
 * @param request the columns that are read from an unpartitioned file
 */
record FileReaderFactory(
    TableFiles table,
    StructType readSchema,
    boolean readsPositions,
    VectorizedFileReader.Request request)
    implements PartitionReaderFactory {

  static FileReaderFactory createFactory(
      TableVersion version, StructType readSchema, List<Filter> filters) {
    TableDefinition definition = version.getDefinition();
    Schema schema = definition.getSchema();
    StructType storedColumns = new StructType();
    boolean readsPositions = false;
    for (StructField column : readSchema.fields()) {
      Field field = HiddenColumn.resolveField(schema, column.name());
      if (HiddenColumn.POSITION.isField(field) || HiddenColumn.ROW_ID.isField(field)) {
        readsPositions = true;
      } else if (!HiddenColumn.FILE.isField(field)) {
        storedColumns = storedColumns.add(column);
      }
    }
    if (readsPositions) {
      storedColumns = storedColumns.add(HiddenColumn.ROW_ID.getName(schema), DataTypes.LongType);
    }

    int batchRowCount = SQLConf.get().parquetVectorizedReaderBatchSize();
    return new FileReaderFactory(
        version.getFiles(),
        readSchema,
        readsPositions,
        new VectorizedFileReader.Request(
            definition,
            definition,
            storedColumns,
            selectFilters(filters, storedColumns, schema),
            batchRowCount));
  }

  /** Returns a factory for files that were imported up to the version that has {@code newer}. */
  FileReaderFactory withImportedNames(TableDefinition newer) {
    return new FileReaderFactory(
        table,
        readSchema,
        readsPositions,
        new VectorizedFileReader.Request(
            request.definition(),
            newer,
            request.columns(),
            request.filters(),
            request.batchRowCount()));
  }

  /**
   * Returns {@link #request} without the columns whose values are in the partition of {@code file}.
   */
  VectorizedFileReader.Request createRequest(DataFile file) {
    Schema schema = request.definition().getSchema();
    Partition partition = file.getPartition();
    StructType storedColumns =
        new StructType(
            Arrays.stream(request.columns().fields())
                .filter(
                    column ->
                        partition.indexOf(HiddenColumn.resolveField(schema, column.name()).id())
                            < 0)
                .toArray(StructField[]::new));
    return new VectorizedFileReader.Request(
        request.definition(),
        request.importDefinition(),
        storedColumns,
        selectFilters(request.filters(), storedColumns, schema),
        request.batchRowCount());
  }

  /**
   * Returns whether {@code file} must be opened. Otherwise its row count suffices, and it cannot be
   * split.
   */
  boolean readsFile(DataFile file) {
    Schema schema = request.definition().getSchema();
    Partition partition = file.getPartition();
    return Arrays.stream(request.columns().fields())
        .anyMatch(
            column -> partition.indexOf(HiddenColumn.resolveField(schema, column.name()).id()) < 0);
  }

  /** Parquet treats a column that is not requested as null when it filters pages. */
  private static List<Filter> selectFilters(
      List<Filter> filters, StructType storedColumns, Schema schema) {
    Set<String> storedNames = Set.of(storedColumns.fieldNames());
    return filters.stream()
        .filter(
            filter ->
                Arrays.stream(filter.v2references())
                    .allMatch(
                        path ->
                            storedNames.contains(path[0]) && schema.findField(path[0]).isPresent()))
        .toList();
  }

  @Override
  public boolean supportColumnarReads(InputPartition partition) {
    return true;
  }

  @Override
  public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition partition) {
    return new FileTaskReader(this, (FileTask) partition);
  }

  @Override
  public PartitionReader<InternalRow> createReader(InputPartition partition) {
    throw new UnsupportedOperationException("Tablelog scans are columnar");
  }
}
