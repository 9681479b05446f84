package io.tablelog.promisecheck.history;

import java.util.List;

/** The requests that only the workloads with a primary key send. */
public sealed interface KeyedRequest extends Request {
  /** The first call of such a history. */
  record CreateKeyedTable(boolean hasSequenceColumn) implements KeyedRequest {}

  /** An upsert, which omits the column {@code note} if that is null in {@code row}, or a delete. */
  record KeyChange(boolean isDelete, KeyedRow row) {}

  /**
   * A change batch.
   *
   * @param namesPredecessor whether it must directly follow the writer's previous number
   * @param isLarge whether an unchecked column makes it too large to be sent in the request
   */
  record Upsert(Batch batch, boolean namesPredecessor, boolean isLarge, List<KeyChange> changes)
      implements KeyedRequest, Request.Write {}

  /** An append, which a sequencer may combine with others. */
  record AppendKeyedRows(Batch batch, List<KeyedRow> rows) implements KeyedRequest, Request.Write {}

  /** Deletes the rows whose id is in the inclusive range, or adds 1 to their values. */
  record ChangeRange(Batch batch, boolean isDelete, long minId, long maxId)
      implements KeyedRequest, Request.Write {
    @Override
    public String getLabel() {
      return isDelete ? "Delete" : "Update";
    }
  }

  /** Reverts all batches of {@code version}. */
  record Revert(long version) implements KeyedRequest, Request.Write {
    /** Returns the batch that the history of the table shows for this revert. */
    @Override
    public Batch batch() {
      return new Batch("tablelog.revert", version, "");
    }
  }

  /** Reads the rows of one key. The response's version is the head after the lookup. */
  record LookUpKey(long id) implements KeyedRequest {}

  /** Reads the row-level change feed in ({@code afterVersion}, {@code throughVersion}]. */
  record ReadChangedRows(long afterVersion, long throughVersion) implements KeyedRequest {}

  /** The two replicas of a run, by the way in which they are promoted. */
  enum Replica {
    FORCED,
    FENCED
  }

  /** Brings a replica up to date. The response has the replica's version. */
  record CopyReplica(Replica replica) implements KeyedRequest {}

  /** Promotes a replica. The response has the promoted version, and the rows of the new table. */
  record Promote(Replica replica) implements KeyedRequest {}

  /**
   * Looks up every batch of the source in a promoted table. The response has the digest of the
   * {@link #formatCommit commits} that were found.
   */
  record FindPromotedBatches(Replica replica) implements KeyedRequest {
    public static String formatCommit(Batch batch, long version) {
      return batch.getKey() + "@" + version;
    }
  }

  /**
   * Sends change batches of the source to a promoted table, in order. The response has its rows.
   */
  record RerunUpserts(Replica replica, List<Upsert> upserts) implements KeyedRequest {}
}
