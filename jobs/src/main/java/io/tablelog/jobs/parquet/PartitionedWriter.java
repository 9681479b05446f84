package io.tablelog.jobs.parquet;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows to the data files of their partitions, and uploads each finished file in the
 * background. Not thread-safe. After an exception it must only be closed.
 */
public final class PartitionedWriter<T> implements AutoCloseable {
  private static final int MAX_UPLOAD_COUNT = 32;
  private static final int SIZE_CHECK_ROW_COUNT = 4096;

  private final TableDefinition definition;
  private final ObjectStore store;
  private final Supplier<String> allocatePath;
  private final Supplier<WriteSupport<T>> createWriteSupport;
  private final Limits limits;
  private final Map<Partition, LocalDataFile<T>> openFiles = new LinkedHashMap<>();
  private final Deque<CompletableFuture<Void>> uploads = new ArrayDeque<>();
  private final List<DataFile> finishedFiles = new ArrayList<>();
  private @Nullable LocalDataFile<T> currentFile;
  private long rowCount;

  /**
   * The local resources of a writer.
   *
   * @param maxByteCount the size of all open files together at which the largest is finished
   */
  public record Limits(Path temporaryDirectory, int maxOpenFileCount, long maxByteCount) {}

  /** Creates a writer to a table's {@code store}, which must retry failed requests. */
  public PartitionedWriter(
      TableDefinition definition,
      ObjectStore store,
      Supplier<String> allocatePath,
      Supplier<WriteSupport<T>> createWriteSupport,
      Limits limits) {
    this.definition = definition;
    this.store = store;
    this.allocatePath = allocatePath;
    this.createWriteSupport = createWriteSupport;
    this.limits = limits;
  }

  /** Writes {@code row}, whose partition columns must have the values in {@code partition}. */
  public void writeRow(Partition partition, T row) throws IOException {
    LocalDataFile<T> file =
        currentFile != null && currentFile.getPartition().equals(partition)
            ? currentFile
            : openFile(partition);
    currentFile = file;
    file.writeRow(row);
    if (++rowCount % SIZE_CHECK_ROW_COUNT == 0
        && openFiles.values().stream().mapToLong(LocalDataFile::getByteCount).sum()
            >= limits.maxByteCount()) {
      finishLargestFile();
    }
  }

  private LocalDataFile<T> openFile(Partition partition) throws IOException {
    LocalDataFile<T> file = openFiles.get(partition);
    if (file == null) {
      if (openFiles.size() >= limits.maxOpenFileCount()) {
        finishLargestFile();
      }
      file = new LocalDataFile<>(partition, createWriteSupport.get(), limits.temporaryDirectory());
      openFiles.put(partition, file);
    }
    return file;
  }

  private void finishLargestFile() throws IOException {
    finishFile(
        Collections.max(openFiles.values(), Comparator.comparingLong(LocalDataFile::getByteCount)));
  }

  private void finishFile(LocalDataFile<T> file) throws IOException {
    awaitUploads(MAX_UPLOAD_COUNT - 1);
    String path = allocatePath.get();
    finishedFiles.add(file.finishFile(definition, path));
    uploads.add(file.uploadFile(store, path));
    openFiles.remove(file.getPartition());
    currentFile = null;
  }

  /** Finishes the open files, so that later rows go to new ones. */
  public void finishOpenFiles() throws IOException {
    for (LocalDataFile<T> file : List.copyOf(openFiles.values())) {
      finishFile(file);
    }
  }

  /** Returns all files, once the store has them. No row may be written afterwards. */
  public List<DataFile> finishFiles() throws IOException {
    finishOpenFiles();
    awaitUploads(0);
    return FileList.of(finishedFiles);
  }

  private void awaitUploads(int remainingCount) throws IOException {
    try {
      while (uploads.size() > remainingCount) {
        uploads.remove().get();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while uploading a data file");
    } catch (ExecutionException e) {
      throw new IOException("Cannot upload a data file to " + store.getLocation(""), e.getCause());
    }
  }

  /** Discards unfinished files. Uploaded files that no commit adds are left to cleanup. */
  @Override
  public void close() throws IOException {
    for (LocalDataFile<T> file : openFiles.values()) {
      file.discardFile();
    }
    openFiles.clear();
  }
}
