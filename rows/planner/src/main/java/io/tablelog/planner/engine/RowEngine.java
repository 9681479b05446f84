package io.tablelog.planner.engine;

import io.tablelog.client.FileAllocator;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.Partition;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * Evaluates one statement's expressions. A row is a byte array in the engine's own encoding, which
 * the planner never interprets. Positions count all rows of a Parquet file from 0: the engine
 * ignores deletion vectors, and the planner applies them.
 *
 * <p>The planner calls these methods from many threads of its own, on executors and in the driver.
 * It uses each cursor, evaluator and writer from one thread at a time. The ON condition and the
 * current time must give the same results in every call.
 */
public interface RowEngine extends Serializable {
  /** Returns the store whose root is the table's. The planner does not close it. */
  ObjectStore getTableStore();

  /** Returns the store and key of a data file, which is outside the table if it was imported. */
  FileStores.StoredFile resolvePath(String path);

  /**
   * Reports, by ascending position, a hash of the target's operands of the equalities in the ON
   * condition. With no equality the hash is a constant.
   *
   * @param filter rows that do not match it may be omitted
   */
  void scanKeys(TargetFile file, BoundPredicate filter, KeyConsumer consumer);

  /**
   * Reports, in ascending order, the positions of the rows that satisfy the WHERE clause, or the
   * condition of any NOT MATCHED BY SOURCE clause.
   */
  void selectRows(TargetFile file, IntConsumer consumer);

  /**
   * Opens the rows at the ascending {@code positions}, with only the columns that the ON condition
   * and the clauses need. It should fetch the first bytes, since files are opened in parallel.
   */
  TargetCursor openRows(TargetFile file, int[] positions);

  /** Returns an evaluator of the NOT MATCHED clauses, which maps a source row to its action. */
  Function<byte[], Action> createInsertEvaluator();

  /** Starts a data file for the rows of actions. */
  RowWriter openWriter(Partition partition, FileAllocator allocator);

  /** Receives the key hashes of a file's rows. */
  @FunctionalInterface
  interface KeyConsumer {
    void acceptKey(int position, long keyHash);
  }
}
