package io.tablelog.flink.sink.write;

import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.connection.JobFailures;
import io.tablelog.flink.row.RowDigest;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.sequencer.index.KeySet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Detects a key whose changes within one checkpoint have no order, because an exchange has sent
 * them through different subtasks. Aligned barriers order those of different checkpoints.
 */
public final class KeyOrigins {
  /** Which changes of a key have no order. */
  public enum Check {
    NONE,
    /** Those that reach the sink through different subtasks. */
    DIFFERENT_ORIGINS,
    /** All, because the job has merged or sorted them before the sink. */
    ALL_CHANGES
  }

  public static final String REBALANCE_REMEDY =
      "Run the job in streaming mode, with a keyBy of the table's key instead of each other keyBy, rebalance or change of parallelism before the sink, or give the table a sequence column. In SQL, give the job the scan.parallelism of its source, and make a total the first branch of its UNION ALL or statement set. If the job is rescaled, write each branch with its own INSERT, and table.optimizer.reuse-sink-enabled=false";

  private final Check check;
  private final KeySet keys;
  private final RowBatch key;
  private final int[] keyIndexes;
  private final int[] changeIndexes;

  // By key number.
  private final BitSet hasSeveralOrigins = new BitSet();
  private final BitSet hasDifferentChanges = new BitSet();
  private long[] firstOriginIds = new long[16];
  private long[] firstHashes = new long[16];

  public KeyOrigins(TableDefinition definition, Check check) {
    this.check = check;
    keys = new KeySet(definition.getKeyFields());
    key = new RowBatch(definition.getKeyFields());
    keyIndexes = ChangeRouter.listKeyIndexes(definition);
    changeIndexes =
        IntStream.range(0, ChangeRouter.createBatch(definition).getFields().size()).toArray();
  }

  /** Adds a row of a {@link ChangeRouter}'s batch, or fails the job. */
  public void addChange(RowBatch changes, int rowIndex, long originId) {
    key.clearRows();
    for (int column = 0; column < keyIndexes.length; column++) {
      key.getColumn(column).appendValue(changes.getColumn(keyIndexes[column]), rowIndex);
    }
    key.finishRows(1);
    long hash = RowDigest.hashColumns(changes, rowIndex, changeIndexes);
    int keyCount = keys.getKeyCount();
    int number = keys.addKey(key, 0);
    if (number == keyCount) {
      if (number == firstHashes.length) {
        firstOriginIds = Arrays.copyOf(firstOriginIds, 2 * number);
        firstHashes = Arrays.copyOf(firstHashes, 2 * number);
      }
      firstOriginIds[number] = originId;
      firstHashes[number] = hash;
    }
    if (originId != firstOriginIds[number]) {
      hasSeveralOrigins.set(number);
    }
    if (hash != firstHashes[number]) {
      hasDifferentChanges.set(number);
    }
    if (check == Check.ALL_CHANGES && hasDifferentChanges.get(number)) {
      throw JobFailures.createPermanentFailure(
          "The Tablelog sink got different changes of one key after the job had rebalanced and merged them, or sorted them in batch mode, so an older one could win. "
              + REBALANCE_REMEDY
              + ". If a keyed function computes the changes in their order, set assume-ordered-changes (setAssumeOrderedChanges)");
    }
    if (hasSeveralOrigins.get(number) && hasDifferentChanges.get(number)) {
      throw JobFailures.createPermanentFailure(
          "Different changes of one key reached the Tablelog sink through several subtasks, so an older one could win. "
              + REBALANCE_REMEDY
              + ". If a DataStream job without a rebalance may apply them in any order, set setAssumeOrderedChanges");
    }
  }
}
