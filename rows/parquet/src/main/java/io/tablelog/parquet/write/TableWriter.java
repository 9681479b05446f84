package io.tablelog.parquet.write;

import static java.util.Objects.requireNonNull;

import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.BatchCodec;
import io.tablelog.parquet.batch.ColumnLoop;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.ExactFileNames;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows to the data files of their partitions, and uploads each finished file in the
 * background. Not thread-safe. After an exception it must only be closed.
 *
 * <p>The files of one partition hold its rows in the order in which they were written. A value that
 * the table cannot hold causes an {@link IllegalArgumentException}, possibly in a later call.
 */
public final class TableWriter implements AutoCloseable {
  /** A batch of late rows has a tiny file for each of hundreds of partitions. */
  private static final int MAX_UPLOAD_COUNT = 256;

  /** The limit once the finished files exceed {@link #MAX_TINY_FILES_BYTE_COUNT}. */
  private static final int MAX_LARGE_UPLOAD_COUNT = 32;

  private static final int MAX_TINY_FILES_BYTE_COUNT = 16 << 20;
  private static final int MAX_PENDING_BYTE_COUNT = 1 << 20;
  private static final int SIZE_CHECK_ROW_COUNT = 8;
  private static final int MAX_EXPECTED_COMPRESSION_RATIO = 4;

  /** The rows of a partition are deferred if they are less than this fraction of their batch. */
  private static final int DEFERRED_SHARE_DIVISOR = 32;

  private static final long MAX_SPILLED_BYTE_COUNT = 4L << 30;
  private static final long SHARED_MEMORY_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 5;
  private static final AtomicInteger SHARING_WRITER_COUNT = new AtomicInteger();

  private final TableDefinition definition;
  private final ObjectStore store;
  private final Supplier<String> allocatePath;
  private final WriterOptions options;
  private final ScratchDirectory scratch;
  private final FileSchema schema;
  private final PartitionSplitter splitter;
  private final RowBatch pendingRows;

  /** A nested value keeps its objects, so a few large rows could fill the heap. */
  private final boolean hasNestedColumns;

  private final DeferredRows deferredRows;
  private final Map<Partition, FileEncoder> openFiles = new LinkedHashMap<>(16, 0.75f, true);
  private final Set<Partition> partitions = new HashSet<>();
  private final Deque<CompletableFuture<Void>> uploads = new ArrayDeque<>();
  private final List<DataFile> finishedFiles = new ArrayList<>();
  private ColumnLoop columnLoop = ColumnLoop.SEQUENTIAL;
  private Consumer<RowBatch> batchListener = batch -> {};
  private @Nullable BiConsumer<DataFile, byte[]> smallFileListener;
  private boolean sharesMemoryLimit;
  private long bufferedByteCount;
  private long metadataByteCount;
  private long finishedByteCount;

  /** Creates a writer to a table's {@code store}, which must retry failed requests. */
  public TableWriter(
      TableDefinition definition,
      ObjectStore store,
      Supplier<String> allocatePath,
      WriterOptions options) {
    List<Field> columns = definition.getSchema().getFields();
    this.definition = definition;
    this.store = store;
    this.allocatePath = allocatePath;
    this.options = options;
    this.scratch = new ScratchDirectory(options.temporaryDirectory());
    this.schema =
        new FileSchema(options.hasLineage() ? RowLineage.appendColumns(columns) : columns);
    this.splitter = new PartitionSplitter(definition);
    this.pendingRows = new RowBatch(schema.getColumns());
    this.hasNestedColumns =
        pendingRows.getFields().stream().anyMatch(field -> field.type().isNested());
    this.deferredRows = new DeferredRows(schema.getColumns(), scratch);
  }

  /** Lets {@code loop} encode the columns of each batch concurrently. */
  public void setColumnLoop(ColumnLoop loop) {
    columnLoop = loop;
  }

  /** Passes each row to {@code listener} once, in a batch that it must not keep or change. */
  public void setBatchListener(Consumer<RowBatch> listener) {
    batchListener = listener;
  }

  /**
   * Passes each file of a few megabytes at most to {@code listener}, with its bytes, before its
   * upload.
   */
  public void setSmallFileListener(BiConsumer<DataFile, byte[]> listener) {
    smallFileListener = listener;
  }

  /**
   * Until {@link #close}, limits this writer to an equal share of the memory that such writers of
   * the process may use together.
   */
  public void shareMemoryLimit() {
    setSharesMemoryLimit(true);
  }

  private void setSharesMemoryLimit(boolean shares) {
    SHARING_WRITER_COUNT.addAndGet(Boolean.compare(shares, sharesMemoryLimit));
    sharesMemoryLimit = shares;
  }

  private long getMemoryLimit() {
    return sharesMemoryLimit
        ? Math.min(options.memoryByteCount(), SHARED_MEMORY_BYTE_COUNT / SHARING_WRITER_COUNT.get())
        : options.memoryByteCount();
  }

  /** Returns the table's columns, followed by those of {@link RowLineage} if they are written. */
  public List<Field> getColumns() {
    return schema.getColumns();
  }

  /**
   * Writes a row of {@link #getColumns}, with the objects that {@link
   * io.tablelog.parquet.batch.ColumnVector} describes.
   */
  public void writeRow(@Nullable Object[] row) {
    writeRow(row, RowBatch::appendRow);
  }

  /** Writes a row in an engine's own representation, which {@code appendRow} adds to a batch. */
  public <T> void writeRow(T row, BiConsumer<RowBatch, T> appendRow) {
    appendRow.accept(pendingRows, row);
    int rowCount = pendingRows.getRowCount();
    // Among sorted rows, a new partition completes a file, whose upload can then start.
    boolean completesFile =
        options.maxOpenFileCount() == 1
            && !splitter.isInSamePartition(pendingRows, 0, rowCount - 1);
    if (completesFile
        || ((hasNestedColumns || rowCount % SIZE_CHECK_ROW_COUNT == 0)
            && pendingRows.getByteCount() >= MAX_PENDING_BYTE_COUNT)) {
      flushPendingRows();
    }
  }

  /** Writes rows of {@link #getColumns} that {@link BatchCodec} has serialized. */
  public void writeSerializedRows(ByteBuffer rows) {
    BatchCodec.decodeRows(rows, pendingRows);
    if (pendingRows.getByteCount() >= MAX_PENDING_BYTE_COUNT) {
      flushPendingRows();
    }
  }

  /** Writes a batch that starts with {@link #getColumns}. The caller may reuse it afterwards. */
  public void writeBatch(RowBatch batch) {
    flushPendingRows();
    encodeBatch(batch);
  }

  /** Finishes the open files, so that later rows go to new ones. */
  public void finishOpenFiles() {
    finishOpenFiles(ColumnLoop.SEQUENTIAL);
  }

  /** Like the other form, but lets {@code loop} encode the columns of each file concurrently. */
  public void finishOpenFiles(ColumnLoop loop) {
    flushPendingRows();
    try {
      encodeDeferredRows(/* finishesFiles= */ true);
      for (Partition partition : List.copyOf(openFiles.keySet())) {
        requireNonNull(openFiles.get(partition)).finishPages(loop);
        finishFile(partition);
      }
    } catch (IOException e) {
      throw explainFailure(e);
    }
  }

  /**
   * Returns the files since the previous call, in the order of their completion, once the store has
   * them.
   */
  public List<DataFile> finishFiles() {
    finishOpenFiles();
    awaitUploads(0);
    List<DataFile> files = List.copyOf(finishedFiles);
    finishedFiles.clear();
    finishedByteCount = 0;
    return files;
  }

  /** Discards unfinished files. Uploaded files that no commit adds are left to cleanup. */
  @Override
  public void close() {
    setSharesMemoryLimit(false);
    openFiles.clear();
    try (scratch) {
      deferredRows.close();
    } catch (IOException e) {
      throw explainFailure(e);
    }
  }

  /** Returns the number of distinct partitions among the rows that are no longer pending. */
  public int getPartitionCount() {
    return partitions.size();
  }

  /** Assigns the rows that {@link #writeRow} has collected to their files. */
  public void flushPendingRows() {
    encodeBatch(pendingRows);
    pendingRows.clearRows();
  }

  private void encodeBatch(RowBatch batch) {
    try {
      if (batch.getRowCount() > 0) {
        batchListener.accept(batch);
        splitter.splitBatch(batch, this::writeOrDeferRows);
      }
    } catch (IOException e) {
      throw explainFailure(e);
    }
  }

  private void writeOrDeferRows(
      Partition partition, RowBatch batch, int @Nullable [] indexes, int start, int end)
      throws IOException {
    partitions.add(partition);
    if (options.maxOpenFileCount() == 1
        || end - start >= batch.getRowCount() / DEFERRED_SHARE_DIVISOR) {
      deferredRows.drainRows(partition, this::writeRows);
      writeRows(partition, batch, indexes, start, end);
      return;
    }
    deferredRows.addRows(partition, batch, indexes, start, end);
    if (deferredRows.getBufferedByteCount() > getMemoryLimit() / 4) {
      deferredRows.spillRows();
      if (deferredRows.getSpilledByteCount() > MAX_SPILLED_BYTE_COUNT
          || deferredRows.getIndexByteCount() > getMemoryLimit() / 4) {
        encodeDeferredRows(/* finishesFiles= */ false);
      }
    }
  }

  private void encodeDeferredRows(boolean finishesFiles) throws IOException {
    for (Partition partition : deferredRows.listPartitions()) {
      deferredRows.drainRows(partition, this::writeRows);
      if (finishesFiles && openFiles.containsKey(partition)) {
        finishFile(partition);
      }
    }
    deferredRows.close();
  }

  private void writeRows(
      Partition partition, RowBatch batch, int @Nullable [] indexes, int start, int end)
      throws IOException {
    for (int first = start, count; first < end; first += count) {
      FileEncoder file = openFiles.get(partition);
      if (file == null) {
        if (openFiles.size() == options.maxOpenFileCount()) {
          finishFile(openFiles.keySet().iterator().next());
        }
        file = new FileEncoder(schema, scratch::getPath);
        openFiles.put(partition, file);
      } else {
        countMemory(file, -1);
      }
      count = (int) Math.min(end - first, options.maxRowCount() - file.getRowCount());
      file.writeRows(batch, indexes, first, first + count, columnLoop);
      // Only encoding tells the size, which matters for a target below the size of the page
      // buffers.
      if (file.getBufferedByteCount() / MAX_EXPECTED_COMPRESSION_RATIO
          >= options.targetByteCount()) {
        file.spillRowGroup();
      }
      countMemory(file, 1);
      if (file.getByteCount() >= options.targetByteCount()
          || file.getRowCount() == options.maxRowCount()) {
        finishFile(partition);
      }
      if (bufferedByteCount + metadataByteCount > getMemoryLimit()) {
        releaseMemory();
      }
    }
  }

  /**
   * Finishes the least recently used files if their metadata takes half of the memory. Then spills
   * the largest row groups, so that a partition gets another row group instead of another file.
   */
  private void releaseMemory() throws IOException {
    while (metadataByteCount > getMemoryLimit() / 2) {
      finishFile(openFiles.keySet().iterator().next());
    }
    List<FileEncoder> files = new ArrayList<>(openFiles.values());
    files.sort(Comparator.comparingLong(FileEncoder::getBufferedByteCount).reversed());
    for (FileEncoder file : files) {
      if (bufferedByteCount + metadataByteCount > getMemoryLimit() * 3 / 4) {
        countMemory(file, -1);
        file.spillRowGroup();
        countMemory(file, 1);
      }
    }
  }

  private void countMemory(FileEncoder file, int sign) {
    bufferedByteCount += sign * file.getBufferedByteCount();
    metadataByteCount += sign * file.getMetadataByteCount();
  }

  private void finishFile(Partition partition) throws IOException {
    awaitUploads(
        (finishedByteCount <= MAX_TINY_FILES_BYTE_COUNT ? MAX_UPLOAD_COUNT : MAX_LARGE_UPLOAD_COUNT)
            - 1);
    FileEncoder file = requireNonNull(openFiles.get(partition));
    countMemory(file, -1);
    FileContent content = file.writeFooter();
    String path = ExactFileNames.derivePath(allocatePath.get());
    DataFile description = file.describeFile(definition, path, partition);
    finishedFiles.add(description);
    finishedByteCount += content.getByteCount();
    if (smallFileListener != null && content.isSmall()) {
      smallFileListener.accept(description, content.readBytes());
    }
    uploads.add(content.uploadContent(store, path));
    openFiles.remove(partition);
  }

  private void awaitUploads(int remainingCount) {
    while (uploads.size() > remainingCount) {
      Transfers.awaitResult(uploads.remove());
    }
  }

  private UncheckedIOException explainFailure(IOException cause) {
    return new UncheckedIOException(
        "Cannot write a temporary file in %s: %s".formatted(options.temporaryDirectory(), cause),
        cause);
  }
}
