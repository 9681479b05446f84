package io.tablelog.jobs.compaction;

import io.tablelog.client.TablelogException;
import java.util.List;

/** A compaction pass could not rewrite some files. It has committed the others. */
public final class IncompleteCompactionException extends TablelogException {
  private static final long serialVersionUID = 1;

  private final transient CompactionResult result;

  IncompleteCompactionException(CompactionResult result, List<RuntimeException> failures) {
    super(
        "Compaction replaced %s files with %s, but could not rewrite %s or more others. The first failure was: %s"
            .formatted(
                result.removed().fileCount(),
                result.added().fileCount(),
                failures.size(),
                failures.get(0).getMessage()),
        failures.get(0));
    this.result = result;
  }

  /** Returns what the pass committed. */
  public CompactionResult getResult() {
    return result;
  }
}
