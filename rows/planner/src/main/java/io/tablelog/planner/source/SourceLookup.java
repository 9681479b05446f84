package io.tablelog.planner.source;

import com.google.common.primitives.ImmutableLongArray;

/** Finds source rows by key hash. Thread-safe. */
public interface SourceLookup {
  /** Returns false only if no source row has {@code keyHash}. It does no I/O. */
  boolean mayContain(long keyHash);

  /** Returns an index that has at least the source rows with one of {@code keyHashes}. */
  SourceIndex fetchRows(ImmutableLongArray keyHashes);
}
