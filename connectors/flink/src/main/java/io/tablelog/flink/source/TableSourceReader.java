package io.tablelog.flink.source;

import static io.tablelog.flink.connection.JobFailures.createPermanentFailure;

import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.connection.TableClient;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.StorageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.metrics.Counter;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/** Reads one subtask's splits in succession, in the task's thread. */
final class TableSourceReader<T> implements SourceReader<T, TableSplit> {
  private final SourceSettings settings;
  private final SourceReaderContext context;
  private final Function<Row, T> convertRow;
  private final SourceRows rows;
  private final Counter recordCounter;
  private final FileStores fileStores;
  private final Deque<TableSplit> splits = new ArrayDeque<>();
  private CompletableFuture<Void> availability = CompletableFuture.completedFuture(null);
  private @Nullable TableClient client;
  private volatile @Nullable SplitCursor cursor;
  private long lastSplitNumber = -1;
  private boolean isInputComplete;

  /** The subtask's output, while it waits for a split. */
  private @Nullable ReaderOutput<T> waitingOutput;

  TableSourceReader(
      SourceSettings settings, SourceReaderContext context, Function<Row, T> convertRow) {
    this.settings = settings;
    this.context = context;
    this.convertRow = convertRow;
    this.rows = new SourceRows(settings.columns());
    this.recordCounter = context.metricGroup().getIOMetricGroup().getNumRecordsInCounter();
    this.fileStores = new FileStores(settings.connection().resolveEnvironment());
  }

  @Override
  public void start() {
    context.metricGroup().gauge("lagMillis", this::computeLagMillis);
  }

  private long computeLagMillis() {
    SplitCursor current = cursor;
    long timestampMs = current == null ? 0 : current.getTimestampMs();
    return timestampMs == 0 ? 0 : Math.max(0, System.currentTimeMillis() - timestampMs);
  }

  @Override
  public InputStatus pollNext(ReaderOutput<T> output) {
    SplitCursor current = cursor;
    if (current != null) {
      if (!emitRows(current, output)) {
        lastSplitNumber = current.getRemainder().number();
        cursor = null;
      }
    } else if (!splits.isEmpty()) {
      // Flink keeps an output for each split. A short split would end before its first watermark.
      output.releaseOutputForSplit(splits.element().splitId());
      cursor = openCursor(splits.remove());
    } else {
      return isInputComplete ? InputStatus.END_OF_INPUT : awaitSplit(output);
    }
    return InputStatus.MORE_AVAILABLE;
  }

  private InputStatus awaitSplit(ReaderOutput<T> output) {
    if (availability.isDone()) {
      availability = new CompletableFuture<>();
      context.sendSourceEventToCoordinator(new TableEnumerator.SplitRequest(lastSplitNumber));
      waitingOutput = output;
    }
    return InputStatus.NOTHING_AVAILABLE;
  }

  @Override
  public void handleSourceEvents(SourceEvent event) {
    if (event instanceof TableEnumerator.IdleNotice && waitingOutput != null) {
      waitingOutput.markIdle();
    }
  }

  private boolean emitRows(SplitCursor current, ReaderOutput<T> output) {
    try {
      return current.emitRows(
          (kind, batch, index) -> {
            recordCounter.inc();
            output.collect(convertRow.apply(rows.createRow(kind, batch, index)));
          });
    } catch (TablelogException | StorageException e) {
      settings.checkRetained(loadTable(), current.getRequiredVersion());
      throw e;
    }
  }

  private SplitCursor openCursor(TableSplit split) {
    Table table = loadTable();
    TableReader reader =
        new TableReader(resolveDefinition(split), table.getObjectStore(), fileStores);
    if (!split.files().isEmpty()) {
      return new FileCursor(split, reader, settings.columns());
    }
    try {
      return new CommitCursor(split, table, reader, settings.columns(), settings.keyFields());
    } catch (VersionUnavailableException e) {
      throw settings.createExpiryFailure(table, split.afterVersion() + 1, e);
    }
  }

  /** Returns a definition that has the partitioning and the imported names of the split's files. */
  private TableDefinition resolveDefinition(TableSplit split) {
    if (split.throughVersion() <= settings.version()) {
      return settings.definition();
    }
    TableDefinition current = loadTable().getSnapshot().getDefinition();
    SourceRows.findChangedField(settings.columns(), current.getSchema())
        .ifPresent(
            field -> {
              throw createPermanentFailure(
                  "Field '%s' of %s was dropped, replaced or widened after the job was submitted. Submit the job again from its latest checkpoint"
                      .formatted(field.name(), settings.connection()));
            });
    return current;
  }

  private Table loadTable() {
    if (client == null) {
      client = settings.openTable();
    }
    return client.table();
  }

  /** The reader of a changelog keeps its last split, whose number entitles it to the next. */
  @Override
  public List<TableSplit> snapshotState(long checkpointId) {
    List<TableSplit> state = new ArrayList<>();
    SplitCursor current = cursor;
    if (current != null) {
      state.add(current.getRemainder());
    }
    state.addAll(splits);
    if (state.isEmpty() && settings.isChangelog() && lastSplitNumber >= 0) {
      state.add(TableSplit.createFinished(lastSplitNumber));
    }
    return state;
  }

  @Override
  public CompletableFuture<Void> isAvailable() {
    return availability;
  }

  @Override
  public void addSplits(List<TableSplit> newSplits) {
    if (waitingOutput != null && settings.isChangelog()) {
      // After a failover, an idle subtask may become the reader. In SQL, no watermark of the source
      // would end its idleness.
      waitingOutput.markActive();
    }
    waitingOutput = null;
    splits.addAll(newSplits);
    availability.complete(null);
  }

  @Override
  public void notifyNoMoreSplits() {
    isInputComplete = true;
    availability.complete(null);
  }

  @Override
  public void close() {
    try (fileStores) {
      if (client != null) {
        client.close();
      }
    }
  }
}
