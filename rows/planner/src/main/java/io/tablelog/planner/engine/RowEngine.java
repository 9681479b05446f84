package io.tablelog.planner.engine;

import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.util.List;
import java.util.concurrent.Executor;
import org.roaringbitmap.RoaringBitmap;

/**
 * Evaluates one statement's expressions. A source row is a byte array in the engine's own encoding.
 * Positions count all rows of a Parquet file from 0. The planner deals with deletion vectors, row
 * ids and partitions, and writes all files.
 *
 * <p>The planner calls these methods from many threads of its own, on executors and in the driver.
 * It uses each cursor and evaluator from one thread at a time. The ON condition and the current
 * time must give the same results in every call.
 */
public interface RowEngine extends Serializable {
  /** Returns the table's store, which retries failed requests. The planner does not close it. */
  ObjectStore getTableStore();

  /** Returns a value that is equal for engines that reach one table with the same credentials. */
  default Object getTableStoreIdentity() {
    return getTableStore();
  }

  /** Returns the stores of imported files. The planner does not close them. */
  FileStores getFileStores();

  /** Returns the executor, with no limit on its threads, on which a task reads and writes ahead. */
  default Executor getExecutor() {
    return SharedThreads.EXECUTOR;
  }

  /** Returns the size and the buffers of new files. */
  WriterOptions getWriterOptions();

  /**
   * Reports, for each of {@code positions} in order, a hash of the target's operands of the
   * equalities in the ON condition. With no equality the hash is a constant.
   *
   * @see KeyHashes#scanColumns
   */
  void scanKeys(TargetFile file, RoaringBitmap positions, KeyConsumer consumer);

  /**
   * Announces the files in which a task will select or update rows, for an engine that batches
   * them.
   */
  default void prepareSelection(List<DataFile> files) {}

  /**
   * Returns those of {@code positions} whose rows satisfy the WHERE clause, or the condition of any
   * NOT MATCHED BY SOURCE clause.
   */
  RoaringBitmap selectRows(TargetFile file, RoaringBitmap positions);

  /**
   * Opens the rows at {@code positions}, with only the columns that the ON condition and the
   * clauses need. It should request the first bytes, since files are opened ahead of their use.
   */
  TargetCursor openCursor(TargetFile file, RoaringBitmap positions);

  /** Returns how many matches of one target row {@link TargetCursor#evaluateClauses} needs. */
  default int getMaxMatchCount() {
    return Integer.MAX_VALUE;
  }

  /**
   * Returns whether only equalities relate the two rows in the ON condition. Two target rows with a
   * common match then have the same matches.
   */
  default boolean matchesByKeysAlone() {
    return false;
  }

  InsertEvaluator createInsertEvaluator();

  /** Receives the key hashes of a file's rows. */
  @FunctionalInterface
  interface KeyConsumer {
    void acceptKey(int position, long keyHash);
  }

  /** Evaluates the NOT MATCHED clauses. */
  @FunctionalInterface
  interface InsertEvaluator {
    /**
     * Returns whether a clause applies to {@code sourceRow}. If so, it has appended a value for
     * each of the table's columns, which are the first columns of {@code output}.
     */
    boolean evaluateClauses(byte[] sourceRow, RowBatch output);
  }
}
