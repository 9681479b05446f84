package io.tablelog.parquet.format;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import io.tablelog.parquet.store.ByteRange;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.parquet.format.ColumnMetaData;

/** Blocking, sequential reads of parts of one file. */
@FunctionalInterface
public interface FileRanges {
  InputStream openRange(long offset, long length) throws IOException;

  /** Opens the pages of {@code chunk}. */
  default InputStream openChunk(ColumnMetaData chunk) throws IOException {
    ByteRange range = getChunkRange(chunk);
    return openRange(range.offset(), range.getLength());
  }

  static ByteRange getChunkRange(ColumnMetaData chunk) {
    long offset =
        chunk.getDictionary_page_offset() > 0
            ? Math.min(chunk.getDictionary_page_offset(), chunk.getData_page_offset())
            : chunk.getData_page_offset();
    return ByteRange.ofLength(offset, chunk.getTotal_compressed_size());
  }

  static FileRanges ofFile(Path path) {
    return (offset, length) ->
        MoreFiles.asByteSource(path).slice(offset, length).openBufferedStream();
  }

  /** Returns ranges that download at most 2 MiB at a time, and a smaller object only once. */
  static FileRanges ofObject(ObjectStore store, String key, long byteCount) {
    int requestLength = 2 << 20;
    if (byteCount <= requestLength) {
      Supplier<byte[]> bytes =
          Suppliers.memoize(() -> Transfers.awaitResult(store.getRange(key, 0, (int) byteCount)));
      return (offset, length) -> ByteSource.wrap(bytes.get()).slice(offset, length).openStream();
    }
    return (offset, length) ->
        new SequenceInputStream(
            Iterators.asEnumeration(
                Iterators.transform(
                    LongStream.iterate(0, start -> start < length, start -> start + requestLength)
                        .iterator(),
                    start ->
                        new ByteArrayInputStream(
                            Transfers.awaitResult(
                                store.getRange(
                                    key,
                                    offset + start,
                                    (int) Math.min(requestLength, length - start))))))) {
          // The inherited method would download the remaining parts in order to close them.
          @Override
          public void close() {}
        };
  }
}
