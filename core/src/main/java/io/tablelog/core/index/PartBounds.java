package io.tablelog.core.index;

import io.tablelog.core.part.Cacheable;

/** The bounds indexes of both sides of a stored part, for one column. */
record PartBounds(BoundsIndex added, BoundsIndex removed) implements Cacheable {
  /** An estimate of a part's uncompressed size over the size of its bounds indexes. */
  static final int PART_SIZE_RATIO = 20;

  @Override
  public long getMemoryByteCount() {
    return added.getMemoryByteCount() + removed.getMemoryByteCount();
  }
}
