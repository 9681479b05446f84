package io.tablelog.planner.source;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import java.io.Serializable;

/** The ascending positions of a file's rows that may match, and their key hashes. */
public record KeyCandidates(ImmutableIntArray positions, ImmutableLongArray keyHashes)
    implements Serializable {
  public static final KeyCandidates NONE =
      new KeyCandidates(ImmutableIntArray.of(), ImmutableLongArray.of());
}
