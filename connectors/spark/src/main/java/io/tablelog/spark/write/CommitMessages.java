package io.tablelog.spark.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.store.TaskUploads;
import io.tablelog.spark.session.Interrupts;
import io.tablelog.spark.session.StorageAccess;
import io.tablelog.spark.session.TableFiles;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.streaming.sources.PackedRowCommitMessage;
import org.apache.spark.unsafe.types.UTF8String;
import org.apache.spark.util.Utils;

/**
 * Sends a task's files to the driver in Spark's own classes. The driver deserializes task results
 * without the session's class loader, which may be the only one that has the connector.
 */
final class CommitMessages {
  private static final String PROCESS_ID = UUID.randomUUID().toString();
  private static final Cache<Uploader, Boolean> CHECKED_UPLOADERS =
      Caffeine.newBuilder().maximumSize(100_000).build();

  private CommitMessages() {}

  private record Uploader(String processId, StorageAccess storage, String location) {}

  /** A writer whose commit message {@link #decodeFiles} reads. */
  record EncodingWriter(TaskWriter writer) implements DataWriter<InternalRow> {
    @Override
    public void write(InternalRow row) throws IOException {
      writer.write(row);
    }

    @Override
    public WriterCommitMessage commit() throws IOException {
      return encodeFiles(writer.commit());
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

  static WriterCommitMessage encodeFiles(TaskWriter.WrittenFiles files) {
    Object[] values = {Utils.serialize(files), UTF8String.fromString(PROCESS_ID)};
    return new PackedRowCommitMessage(new InternalRow[] {new GenericInternalRow(values)});
  }

  static List<DataFile> decodeFiles(WriterCommitMessage message) {
    byte[] bytes = ((PackedRowCommitMessage) message).rows()[0].getBinary(0);
    return Utils.<TaskWriter.WrittenFiles>deserialize(bytes, TaskWriter.class.getClassLoader())
        .files();
  }

  /** Checks, once for each executor and table, that the driver finds a file of {@code messages}. */
  static void checkUploads(TableFiles table, WriterCommitMessage[] messages) {
    Map<Uploader, List<DataFile>> unchecked = new HashMap<>();
    for (WriterCommitMessage message : messages) {
      Uploader uploader =
          new Uploader(
              ((PackedRowCommitMessage) message).rows()[0].getString(1),
              table.storage(),
              table.location());
      List<DataFile> files =
          CHECKED_UPLOADERS.getIfPresent(uploader) == null ? decodeFiles(message) : List.of();
      if (!files.isEmpty()) {
        unchecked.put(uploader, files);
      }
    }
    Interrupts.runInterruptibly(
        () -> TaskUploads.checkUploads(table.getObjectStore(), unchecked.values()));
    unchecked.keySet().forEach(uploader -> CHECKED_UPLOADERS.put(uploader, true));
  }
}
