package io.tablelog.spark.upsert;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.streaming.sources.PackedRowCommitMessage;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.util.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Compressed rows of a {@link ChangeLayout}, each preceded by its length.
 *
 * @param byteCount the uncompressed size
 * @param content null if the chunk is stored at {@code path} in the table's store
 */
@SuppressWarnings("ArrayRecordComponent")
public record ChangeChunk(
    int rowCount, int byteCount, byte @Nullable [] content, @Nullable String path)
    implements Serializable {

  static byte[] compressRows(byte[] rows) {
    return Zstd.compress(rows, /* level= */ 1);
  }

  /**
   * The driver deserializes a task's result without the session's class loader, so it has only
   * Spark's classes.
   */
  static WriterCommitMessage encodeMessage(List<ChangeChunk> chunks) {
    return new PackedRowCommitMessage(
        chunks.stream()
            .map(chunk -> new GenericInternalRow(new Object[] {Utils.serialize(chunk)}))
            .toArray(InternalRow[]::new));
  }

  /** Returns the chunks in the commit messages of a {@link ChangeWriterFactory}. */
  public static List<ChangeChunk> decodeMessages(WriterCommitMessage[] messages) {
    return Arrays.stream(messages)
        .flatMap(message -> Arrays.stream(((PackedRowCommitMessage) message).rows()))
        .map(
            row ->
                Utils.<ChangeChunk>deserialize(
                    row.getBinary(0), ChangeChunk.class.getClassLoader()))
        .toList();
  }

  /** The rows share one buffer, so a caller copies those that it retains. */
  CompletableFuture<Iterator<InternalRow>> readRows(ObjectStore store, int fieldCount) {
    CompletableFuture<byte[]> compressed =
        path == null
            ? CompletableFuture.completedFuture(requireNonNull(content))
            : store
                .getObject(path)
                .thenApply(
                    object -> {
                      checkState(
                          object.isPresent(),
                          "The changes that a task uploaded to %s are missing; the write's lease has expired, or the processes use different stores",
                          path);
                      return object.get().bytes();
                    });
    return compressed.thenApply(bytes -> decodeRows(Zstd.decompress(bytes, byteCount), fieldCount));
  }

  private Iterator<InternalRow> decodeRows(byte[] bytes, int fieldCount) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return Stream.<InternalRow>generate(
            () -> {
              int length = buffer.getInt();
              UnsafeRow row = new UnsafeRow(fieldCount);
              row.pointTo(bytes, (long) Platform.BYTE_ARRAY_OFFSET + buffer.position(), length);
              buffer.position(buffer.position() + length);
              return row;
            })
        .limit(rowCount)
        .iterator();
  }
}
