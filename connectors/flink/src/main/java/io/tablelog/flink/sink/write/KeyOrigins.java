package io.tablelog.flink.sink.write;

import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.connection.JobFailures;
import io.tablelog.flink.row.RowDigest;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.sequencer.index.KeySet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Detects a key whose changes within one checkpoint have no known order. They have one only if they
 * all come from one origin, which is a subtask before the writers, and its input is ordered.
 * Aligned barriers order the changes of different checkpoints.
 */
final class KeyOrigins {
  /** The id of a sink's only origin, if that is ordered. Its keys need no check. */
  static final long SINGLE_ORIGIN_ID = 0;

  private static final String REMEDY =
      " Give the table a sequence column, or send all changes of a key through one subtask of each operator: use a keyBy of the table's key instead of each other keyBy, rebalance or change of parallelism. In SQL, give the job the scan.parallelism of its source, and make a total the first branch of its UNION ALL or statement set. If the job is rescaled, write each branch with its own INSERT, and table.optimizer.reuse-sink-enabled=false.";

  private final KeySet keys;
  private final RowBatch key;
  private final int[] keyIndexes;
  private final int[] changeIndexes;

  // By key number.
  private final BitSet hasSeveralOrigins = new BitSet();
  private final BitSet hasDifferentChanges = new BitSet();
  private long[] firstOriginIds = new long[16];
  private long[] firstHashes = new long[16];

  KeyOrigins(TableDefinition definition) {
    keys = new KeySet(definition.getKeyFields());
    key = new RowBatch(definition.getKeyFields());
    keyIndexes = ChangeRouter.listKeyIndexes(definition);
    changeIndexes =
        IntStream.range(0, ChangeRouter.createBatch(definition).getFields().size()).toArray();
  }

  /** Returns a random id, which is negative for an origin whose input has no known order. */
  static long createOriginId(boolean isOrdered) {
    long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    return isOrdered ? id : ~id;
  }

  /** Adds a row of a {@link ChangeRouter}'s batch, or fails the job. */
  void addChange(RowBatch changes, int rowIndex, long originId) {
    if (originId == SINGLE_ORIGIN_ID) {
      return;
    }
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
    if (hasDifferentChanges.get(number) && hasSeveralOrigins.get(number)) {
      throw JobFailures.createPermanentFailure(
          "Different changes of one key reached the Tablelog sink through several subtasks, so an older one could win."
              + REMEDY
              + " If any of them may win, set allow-unordered-changes (setAllowUnorderedChanges)");
    }
    if (hasDifferentChanges.get(number) && originId < 0) {
      throw JobFailures.createPermanentFailure(
          "The Tablelog sink got different changes of one key after an exchange that may have reordered them, so an older one could win."
              + REMEDY
              + " If the job keeps their order, or computes them in a keyed operator, declare that with assume-ordered-changes (setAssumeOrderedChanges)");
    }
  }
}
