package io.tablelog.spark.parquet;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import org.apache.parquet.schema.MessageType;
import org.apache.spark.sql.execution.datasources.parquet.SpecificParquetRecordReaderBase;
import org.apache.spark.sql.execution.datasources.parquet.VectorizedParquetRecordReader;

/** Spark's vectorized decoder on a {@link RowSelection}. Spark itself splits only by row group. */
public final class SelectionRecordReader extends VectorizedParquetRecordReader {
  private static final String REBASE_MODE = "CORRECTED";

  private List<RowInterval> positions = List.of();

  SelectionRecordReader(int batchRowCount) {
    super(null, REBASE_MODE, "UTC", REBASE_MODE, "UTC", false, batchRowCount);
  }

  /** Returns the file's columns that the initialized reader decodes. */
  MessageType getRequestedSchema() {
    return requestedSchema;
  }

  /** Returns the positions in the file of the rows that the batches have. */
  public List<RowInterval> getPositions() {
    return positions;
  }

  /** Replaces the input of the initialized reader, which must not have read a batch. */
  void setSelection(RowSelection selection) throws IOException {
    InvocationHandler handler =
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "readNextRowGroup" -> selection.readNextRowGroup();
              case "close" -> {
                selection.close();
                yield null;
              }
              default -> throw new UnsupportedOperationException(method.toString());
            };
    // The field is protected, but its interface is package-private, so only a proxy implements it.
    try {
      Field field = SpecificParquetRecordReaderBase.class.getDeclaredField("reader");
      field.setAccessible(true);
      Class<?> type = field.getType();
      field.set(
          this, Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    } catch (ReflectiveOperationException e) {
      throw new IOException("This Spark version has an incompatible Parquet reader", e);
    }
    positions = selection.getPositions();
    totalRowCount = selection.getRemainingRowCount();
  }
}
