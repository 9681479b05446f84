package io.tablelog.core.part;

/** An immutable value that is derived from one part. */
public interface Cacheable {
  /** Returns the heap memory that the value retains. */
  long getMemoryByteCount();
}
