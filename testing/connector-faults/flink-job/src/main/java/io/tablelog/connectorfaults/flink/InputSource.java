package io.tablelog.connectorfaults.flink;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.lib.NumberSequenceSource;
import org.apache.flink.api.connector.source.lib.util.IteratorSourceReader;
import org.apache.flink.core.io.InputStatus;

/**
 * Emits the ids below the number in the file {@code input-row-count}, which the test raises until
 * it creates {@code end-of-input}. Its parallelism must be 1.
 */
final class InputSource extends NumberSequenceSource {
  private static final long serialVersionUID = 1;

  InputSource() {
    super(0, Integer.MAX_VALUE);
  }

  @Override
  public SourceReader<Long, NumberSequenceSplit> createReader(SourceReaderContext context) {
    return new IteratorSourceReader<>(context) {
      @Override
      public InputStatus pollNext(ReaderOutput<Long> output) {
        // The count is final only if it is read after the marker.
        boolean isComplete = Files.exists(Path.of("end-of-input"));
        if (snapshotState(0).stream().anyMatch(remaining -> remaining.from() >= readRowCount())) {
          return isComplete ? InputStatus.END_OF_INPUT : InputStatus.NOTHING_AVAILABLE;
        }
        return super.pollNext(output);
      }

      @Override
      public CompletableFuture<Void> isAvailable() {
        return new CompletableFuture<Void>().completeOnTimeout(null, 100, TimeUnit.MILLISECONDS);
      }
    };
  }

  private static long readRowCount() {
    try {
      return Long.parseLong(Files.readString(Path.of("input-row-count")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
