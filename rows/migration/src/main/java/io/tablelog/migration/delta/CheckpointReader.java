package io.tablelog.migration.delta;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.delta.kernel.data.ColumnVector;
import io.delta.kernel.data.ColumnarBatch;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.defaults.internal.data.DefaultColumnarBatch;
import io.delta.kernel.engine.FileReadResult;
import io.delta.kernel.engine.ParquetHandler;
import io.delta.kernel.expressions.Column;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.DataFileStatus;
import io.delta.kernel.utils.FileStatus;
import io.tablelog.core.file.DataFile;
import io.tablelog.migration.source.SourceRoot;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.read.DataFileReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads the Parquet files of a Delta log for Delta Kernel. */
record CheckpointReader(SourceStorage storage) implements ParquetHandler {
  @Override
  public CloseableIterator<FileReadResult> readParquetFiles(
      CloseableIterator<FileStatus> files, StructType schema, Optional<Predicate> predicate) {
    return Utils.toCloseableIterator(
        Iterators.concat(Iterators.transform(files, file -> readFile(file, schema))));
  }

  @Override
  public CloseableIterator<DataFileStatus> writeParquetFiles(
      String directory,
      CloseableIterator<FilteredColumnarBatch> batches,
      List<Column> statisticsColumns) {
    throw LogFileIo.createReadOnlyException(directory);
  }

  @Override
  public void writeParquetFileAtomically(
      String path, CloseableIterator<FilteredColumnarBatch> batches) {
    throw LogFileIo.createReadOnlyException(path);
  }

  private Iterator<FileReadResult> readFile(FileStatus status, StructType schema) {
    String location = SourceRoot.normalizeLocation(status.getPath());
    ParquetFooter footer = storage.readFooter(location, status.getSize());
    DataFile file =
        DataFile.builder()
            .setPath(location)
            .setByteCount(status.getSize())
            .setRowCount(footer.getRowCount())
            .setHasFieldIds(false)
            .build();
    DataFileReader reader =
        storage.openRows(
            file, DeltaSchema.convertActionSchema(schema), findActionRows(footer, schema));
    return new AbstractIterator<>() {
      @Override
      protected @Nullable FileReadResult computeNext() {
        RowBatch batch = reader.readBatch();
        return batch == null
            ? endOfData()
            : new FileReadResult(convertBatch(batch, schema), status.getPath());
      }
    };
  }

  /** Skips the row groups without a requested action. Most have only the actions for files. */
  private static RoaringBitmap findActionRows(ParquetFooter footer, StructType schema) {
    RoaringBitmap positions = new RoaringBitmap();
    long start = 0;
    for (RowGroup group : footer.getMetadata().getRow_groups()) {
      if (group.getColumns().stream()
          .map(ColumnChunk::getMeta_data)
          .filter(chunk -> schema.indexOf(chunk.getPath_in_schema().get(0)) >= 0)
          .anyMatch(
              chunk ->
                  !chunk.isSetStatistics()
                      || chunk.getStatistics().getNull_count() != chunk.getNum_values())) {
        positions.add(start, start + group.getNum_rows());
      }
      start += group.getNum_rows();
    }
    return positions;
  }

  private static ColumnarBatch convertBatch(RowBatch batch, StructType schema) {
    ColumnVector[] columns = new ColumnVector[schema.length()];
    for (int index = 0; index < columns.length; index++) {
      List<@Nullable Object> values = new ArrayList<>(batch.getRowCount());
      for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
        values.add(batch.getColumn(index).getObject(rowIndex));
      }
      columns[index] = new ObjectVector(schema.at(index).getDataType(), values);
    }
    return new DefaultColumnarBatch(batch.getRowCount(), schema, columns);
  }
}
