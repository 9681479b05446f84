package io.tablelog.spark.checkpoint;

import java.io.IOException;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager.CancellableFSDataOutputStream;

/** Runs a check before another stream publishes its file, and discards the file if that throws. */
final class CheckedFileStream extends CancellableFSDataOutputStream {
  private final CancellableFSDataOutputStream output;
  private final Runnable check;
  private boolean isTerminated;

  CheckedFileStream(CancellableFSDataOutputStream output, Runnable check) {
    super(output);
    this.output = output;
    this.check = check;
  }

  @Override
  public synchronized void cancel() {
    isTerminated = true;
    output.cancel();
  }

  @Override
  public synchronized void close() throws IOException {
    if (isTerminated) {
      return;
    }
    isTerminated = true;
    try {
      check.run();
    } catch (RuntimeException e) {
      output.cancel();
      throw e;
    }
    output.close();
  }
}
