package io.tablelog.spark.write;

import io.tablelog.client.FileAllocator;
import io.tablelog.spark.session.TableFiles;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;

/**
 * Creates the writers of one commit on executors.
 *
 * @param conversion computes the table's columns from an input row; empty if the row has them
 */
public record TaskWriterFactory(
    TableFiles table, FileAllocator allocator, FileLimits limits, List<Expression> conversion)
    implements DataWriterFactory, StreamingDataWriterFactory {
  @Override
  public DataWriter<InternalRow> createWriter(int partitionId, long taskId) {
    return new CommitMessages.EncodingWriter(createWriter());
  }

  @Override
  public DataWriter<InternalRow> createWriter(int partitionId, long taskId, long epochId) {
    return new CommitMessages.EncodingWriter(createWriter());
  }

  public TaskWriter createWriter() {
    return new TaskWriter(this);
  }
}
