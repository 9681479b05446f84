package io.tablelog.promisecheck.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client asked for. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS, property = "type")
public sealed interface Request
    permits KeyedRequest,
        Request.Write,
        Request.Read,
        Request.ReadChanges,
        Request.FindBatch,
        Request.RunTask {
  /** The partition argument that selects the whole table. */
  int ALL_PARTITIONS = -1;

  /** Returns the name under which the report counts this request. */
  default String getLabel() {
    return getClass().getSimpleName();
  }

  /** A request that commits at most once for its batch. */
  sealed interface Write extends Request
      permits CommitFiles,
          AppendRows,
          Merge,
          Overwrite,
          Restore,
          KeyedRequest.Upsert,
          KeyedRequest.AppendKeyedRows,
          KeyedRequest.ChangeRange,
          KeyedRequest.Revert {
    Batch batch();
  }

  /**
   * What a transaction read.
   *
   * @param rows the rows in {@code range} at {@code version}
   * @param beginNanos a time before the transaction began
   */
  record ReadSet(long version, RowRange range, Digest rows, long beginNanos) {}

  /** Commits a file that the client wrote: a transaction, or a blind append without a read set. */
  record CommitFiles(
      Batch batch,
      FileRef added,
      List<Row> addedRows,
      List<FileRef> removed,
      List<Row> removedRows,
      @Nullable ReadSet readSet)
      implements Write {
    @Override
    public String getLabel() {
      return readSet == null ? "AppendFile" : "Transaction";
    }
  }

  /** An append job. */
  record AppendRows(Batch batch, List<Row> rows) implements Write {}

  /** A merge job on partition and id. */
  record Merge(Batch batch, List<Row> rows) implements Write {}

  /** An overwrite job, or a delete job if {@code rows} is empty. */
  record Overwrite(Batch batch, RowRange range, List<Row> rows) implements Write {
    @Override
    public String getLabel() {
      return rows.isEmpty() ? "Delete" : "Overwrite";
    }
  }

  /** A restore of {@code version}. */
  record Restore(Batch batch, long version) implements Write {}

  /** Which version a read asks for. */
  enum ReadMode {
    LINEARIZABLE,
    /** Linearizable, through a new catalog. */
    COLD,
    STALE,
    TIME_TRAVEL
  }

  /**
   * A plan, or a query if {@code readsRows}.
   *
   * @param version the version of a time travel
   */
  record Read(ReadMode mode, boolean readsRows, int partition, long stalenessMillis, long version)
      implements Request {
    @Override
    public String getLabel() {
      return (readsRows ? "Query " : "Plan ") + mode;
    }
  }

  /** Reads the change feed in ({@code afterVersion}, {@code throughVersion}]. */
  record ReadChanges(long afterVersion, long throughVersion, int partition) implements Request {}

  /** Looks up a batch. The response's version is 0 if it is absent. */
  record FindBatch(Batch batch) implements Request {}

  /** The calls that change no row. */
  enum Task {
    ALTER,
    COMPACT,
    CHECKPOINT,
    CLEANUP,
    PURGE,
    VERIFY,
    /** The coordinator waits while all clients run their workload without any fault. */
    FAULT_FREE_LOAD,
    /** The steps around a commit, such as uploads and scans; recorded only when they fail. */
    PREPARE
  }

  /** Runs {@code task}. */
  record RunTask(Task task) implements Request {
    @Override
    public String getLabel() {
      return task.toString();
    }
  }
}
