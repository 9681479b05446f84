package io.tablelog.planner;

import io.tablelog.client.Change;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import java.util.List;

/** Keeps the result of one read of the target equal to that on the transaction's read version. */
interface ReadTracker {
  /** Returns a predicate that matches every row on which the result depends. */
  Predicate getPredicate();

  void addCommit(Change commit);

  /** Starts to read files that the next update will probably examine. Thread-safe. */
  void prefetchFiles(List<DataFile> files);
}
