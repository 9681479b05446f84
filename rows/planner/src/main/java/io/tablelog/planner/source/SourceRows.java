package io.tablelog.planner.source;

import io.tablelog.planner.engine.SerializableSupplier;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.roaringbitmap.RoaringBitmap;

/** Delivers the rows of a materialized source to the tasks that need them. */
public interface SourceRows extends AutoCloseable {

  /** Returns those key hashes of an input's rows that {@code filter} accepts. Thread-safe. */
  interface KeyScanner<T> extends Serializable {
    KeyCandidates scanKeys(T input, LongPredicate filter);

    /** Returns the number of positions in {@code input}. */
    long getRowCount(T input);

    /** Returns the cost of scanning {@code input}, in bytes. */
    long getWeight(T input);
  }

  /** The inputs of one task, and every source row with one of their keys. */
  record Assignment<T>(List<T> inputs, SerializableSupplier<TaskSource> source)
      implements Serializable {}

  /** Gives each of {@code groups} its source rows, and splits those that would have too many. */
  <T extends Serializable> List<Assignment<T>> assignLookups(
      List<List<T>> groups, KeyScanner<T> scanner);

  /** Returns all rows by source index, if the driver holds them. */
  default Optional<RowBlock> findRowsInMemory() {
    return Optional.empty();
  }

  /** Returns a lookup for use in the driver. The first call may take long. */
  SourceLookup openDriverLookup();

  /**
   * Splits the rows with {@code sourceIndexes} among tasks, so that few tasks insert into each
   * partition. Each block has its rows by ascending source index.
   */
  List<SerializableSupplier<RowBlock>> distributeInserts(RoaringBitmap sourceIndexes);

  @Override
  void close();
}
