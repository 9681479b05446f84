package io.tablelog.parquet.write;

import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.ScalarVector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes one top-level column of a row group into the chunks of its leaves. */
final class ColumnEncoder {
  private final Field field;
  private final List<ChunkEncoder> chunks = new ArrayList<>();
  private final ValueShredder shredder;

  /** Takes the leaves of {@code field} from {@code leaves}. */
  ColumnEncoder(Field field, Iterator<FileSchema.Leaf> leaves) {
    this.field = field;
    this.shredder =
        new ValueShredder(
            field,
            0,
            0,
            () -> {
              ChunkEncoder chunk = new ChunkEncoder(leaves.next());
              chunks.add(chunk);
              return chunk.getBuffer();
            });
  }

  List<ChunkEncoder> getChunks() {
    return chunks;
  }

  /**
   * Writes the values at {@code indexes[start, end)}, or at {@code [start, end)} without indexes.
   */
  void writeValues(ColumnVector values, int @Nullable [] indexes, int start, int end)
      throws IOException {
    try {
      if (field.type().isNested()) {
        for (int index = start; index < end; index++) {
          shredder.writeValue(values.getObject(indexes == null ? index : indexes[index]), 0);
          finishFullPages();
        }
      } else {
        writeScalars(values, indexes, start, end);
      }
    } catch (IllegalArgumentException e) {
      throw addColumnName(e);
    }
  }

  /** Encodes the buffered values. */
  void finishPages() throws IOException {
    try {
      for (ChunkEncoder chunk : chunks) {
        chunk.finishPage();
      }
    } catch (IllegalArgumentException e) {
      throw addColumnName(e);
    }
  }

  List<ChunkEncoder.WrittenChunk> writeChunks(FileContent output) throws IOException {
    try {
      List<ChunkEncoder.WrittenChunk> written = new ArrayList<>();
      for (ChunkEncoder chunk : chunks) {
        written.add(chunk.writeChunk(output));
      }
      return written;
    } catch (IllegalArgumentException e) {
      throw addColumnName(e);
    }
  }

  private void writeScalars(ColumnVector values, int @Nullable [] indexes, int start, int end)
      throws IOException {
    ScalarVector page = chunks.get(0).getBuffer().getValues();
    for (int first = start, next; first < end; first = next) {
      next = Math.min(end, first + PageBuffer.MAX_ROW_COUNT - page.getSize());
      if (indexes == null) {
        page.appendRange(values, first, next);
      } else {
        page.appendSelection(values, indexes, first, next);
      }
      if (page.getNullCount() > 0) {
        ValueShredder.checkNullable(field);
      }
      finishFullPages();
    }
  }

  private void finishFullPages() throws IOException {
    for (ChunkEncoder chunk : chunks) {
      if (chunk.getBuffer().isFull()) {
        chunk.finishPage();
      }
    }
  }

  private IllegalArgumentException addColumnName(IllegalArgumentException cause) {
    return new IllegalArgumentException(
        "Cannot write column '%s': %s".formatted(field.name(), cause.getMessage()), cause);
  }
}
