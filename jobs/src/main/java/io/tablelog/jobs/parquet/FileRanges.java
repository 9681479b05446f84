package io.tablelog.jobs.parquet;

import com.google.common.collect.Iterators;
import com.google.common.io.MoreFiles;
import io.tablelog.jobs.Transfers;
import io.tablelog.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.stream.LongStream;

/** Blocking, sequential reads of parts of one file. */
@FunctionalInterface
public interface FileRanges {
  InputStream openRange(long offset, long length) throws IOException;

  static FileRanges ofFile(Path path) {
    return (offset, length) ->
        MoreFiles.asByteSource(path).slice(offset, length).openBufferedStream();
  }

  /** Returns ranges that download at most 4 MiB at a time. */
  static FileRanges ofObject(ObjectStore store, String key) {
    int requestLength = 4 << 20;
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
                                    (int) Math.min(requestLength, length - start)))))));
  }
}
