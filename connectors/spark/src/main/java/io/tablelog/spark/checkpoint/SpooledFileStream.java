package io.tablelog.spark.checkpoint;

import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.spark.session.TableFiles;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager.CancellableFSDataOutputStream;

/** Collects a file on the local disk, and publishes it when it is closed. */
final class SpooledFileStream extends CancellableFSDataOutputStream {
  private final ScratchDirectory directory;
  private final Path file;
  private final Consumer<File> publisher;

  private SpooledFileStream(ScratchDirectory directory, Path file, Consumer<File> publisher)
      throws IOException {
    super(new BufferedOutputStream(Files.newOutputStream(file)));
    this.directory = directory;
    this.file = file;
    this.publisher = publisher;
  }

  static SpooledFileStream openStream(Consumer<File> publisher) throws IOException {
    Path parent =
        SparkEnv.get() == null
            ? FileUtils.getTempDirectory().toPath()
            : TableFiles.getWriterOptions().temporaryDirectory();
    ScratchDirectory directory = new ScratchDirectory(parent);
    return new SpooledFileStream(
        directory, directory.getPath().resolve("checkpoint-file"), publisher);
  }

  @Override
  public void cancel() {
    IOUtils.closeQuietly(getWrappedStream());
    directory.close();
  }

  @Override
  public void close() throws IOException {
    try {
      getWrappedStream().close();
      publisher.accept(file.toFile());
    } finally {
      cancel();
    }
  }
}
