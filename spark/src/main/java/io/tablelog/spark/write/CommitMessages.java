package io.tablelog.spark.write;

import io.tablelog.core.file.DataFile;
import java.io.IOException;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.streaming.sources.PackedRowCommitMessage;
import org.apache.spark.util.Utils;

/**
 * Sends a task's files to the driver in Spark's own classes. The driver deserializes task results
 * without the session's class loader, which alone has the connector after ADD JAR.
 */
final class CommitMessages {
  private CommitMessages() {}

  /** A writer whose commit message {@link #decodeFiles} reads. */
  record EncodingWriter(TaskWriter writer) implements DataWriter<InternalRow> {
    @Override
    public void write(InternalRow row) throws IOException {
      writer.write(row);
    }

    @Override
    public WriterCommitMessage commit() throws IOException {
      Object[] values = {Utils.serialize(writer.commit())};
      return new PackedRowCommitMessage(new InternalRow[] {new GenericInternalRow(values)});
    }

    @Override
    public void abort() {
      writer.abort();
    }

    @Override
    public void close() throws IOException {
      writer.close();
    }
  }

  static List<DataFile> decodeFiles(WriterCommitMessage message) {
    byte[] bytes = ((PackedRowCommitMessage) message).rows()[0].getBinary(0);
    return Utils.<TaskWriter.WrittenFiles>deserialize(bytes, TaskWriter.class.getClassLoader())
        .files();
  }
}
