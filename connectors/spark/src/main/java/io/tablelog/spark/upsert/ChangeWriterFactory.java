package io.tablelog.spark.upsert;

import com.google.common.primitives.Ints;
import io.tablelog.client.FileAllocator;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.TableFiles;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;

/**
 * Creates the writers that turn a query's rows into {@link ChangeChunk}s. Only the driver learns
 * the size of the whole batch, so a task returns a small output, and uploads a larger one under the
 * write's lease.
 *
 * @param conversion computes the fields of a {@link ChangeLayout} from an input row
 * @param maxInlineByteCount the limit on the uncompressed rows in one task's commit message
 */
public record ChangeWriterFactory(
    TableFiles table, FileAllocator allocator, List<Expression> conversion, long maxInlineByteCount)
    implements DataWriterFactory, StreamingDataWriterFactory {
  private static final int CHUNK_BYTE_COUNT = 16 << 20;

  @Override
  public DataWriter<InternalRow> createWriter(int partitionId, long taskId) {
    return new ChunkWriter();
  }

  @Override
  public DataWriter<InternalRow> createWriter(int partitionId, long taskId, long epochId) {
    return new ChunkWriter();
  }

  private final class ChunkWriter implements DataWriter<InternalRow> {
    private final UnsafeProjection projection =
        UnsafeProjection.create(Seqs.collect(conversion.stream()));
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final List<ChangeChunk> chunks = new ArrayList<>();
    private CompletableFuture<Void> upload = CompletableFuture.completedFuture(null);
    private int rowCount;

    @Override
    public void write(InternalRow input) {
      byte[] row = projection.apply(input).getBytes();
      buffer.writeBytes(Ints.toByteArray(row.length));
      buffer.writeBytes(row);
      rowCount++;
      if (buffer.size() >= CHUNK_BYTE_COUNT) {
        finishChunk(/* isInline= */ false);
      }
    }

    @Override
    public WriterCommitMessage commit() {
      if (rowCount > 0) {
        finishChunk(/* isInline= */ buffer.size() <= maxInlineByteCount);
      }
      Transfers.awaitResult(upload);
      return ChangeChunk.encodeMessage(chunks);
    }

    private void finishChunk(boolean isInline) {
      byte[] content = ChangeChunk.compressRows(buffer.toByteArray());
      if (isInline) {
        chunks.add(new ChangeChunk(rowCount, buffer.size(), content, null));
      } else {
        String path = allocator.allocatePath();
        Transfers.awaitResult(upload);
        upload = table.getObjectStore().putObject(path, content);
        chunks.add(new ChangeChunk(rowCount, buffer.size(), null, path));
      }
      buffer.reset();
      rowCount = 0;
    }

    @Override
    public void abort() {}

    @Override
    public void close() {}
  }
}
