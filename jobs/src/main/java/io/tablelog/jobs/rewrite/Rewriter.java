package io.tablelog.jobs.rewrite;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import java.util.List;

/** The row-level work of a merge, delete or overwrite, which a query engine supplies. */
public interface Rewriter {
  /** Returns a predicate that matches every row on which the job's result depends. */
  Predicate getReadPredicate();

  /**
   * Applies the job to {@code files}. Returns rewrites with disjoint inputs, and omits the files in
   * which no row changes. Each rewrite depends on no table file other than its inputs.
   */
  List<FileRewrite> rewriteFiles(List<DataFile> files);

  /**
   * Forgets the matches found in {@code files}, the inputs of a rewrite that became invalid. Those
   * that are still live are passed to {@link #rewriteFiles} again.
   */
  default void discardFiles(List<DataFile> files) {}

  /**
   * Returns the files with all rows that the job inserts, given the matches so far. It is called in
   * each round, and may return files of an earlier round whose rows are unchanged.
   */
  default List<DataFile> writeInsertedRows() {
    return List.of();
  }
}
