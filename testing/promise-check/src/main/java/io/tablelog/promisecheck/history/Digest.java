package io.tablelog.promisecheck.history;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Collection;

/** The size and the order-independent hash of a multiset. */
public record Digest(long count, long hash) {
  public static final Digest EMPTY = new Digest(0, 0);

  /** Hashes the text form of each element. */
  public static Digest computeDigest(Collection<?> elements) {
    long hash = 0;
    for (Object element : elements) {
      hash += Hashing.murmur3_128().hashString(element.toString(), StandardCharsets.UTF_8).asLong();
    }
    return new Digest(elements.size(), hash);
  }
}
