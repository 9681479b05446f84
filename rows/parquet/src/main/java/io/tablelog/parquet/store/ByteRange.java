package io.tablelog.parquet.store;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The bytes of an object from {@code offset} to {@code end}, exclusive. */
public record ByteRange(long offset, long end) {
  /** A gap of this size transfers in a fifth of the latency of another request to S3. */
  private static final int MAX_GAP_BYTE_COUNT = 256 << 10;

  /** Larger ranges transfer sooner in parallel requests. */
  static final int MAX_REQUEST_BYTE_COUNT = 2 << 20;

  public ByteRange {
    checkArgument(0 <= offset && offset <= end, "a range has offset=%s and end=%s", offset, end);
  }

  public static ByteRange ofLength(long offset, long length) {
    return new ByteRange(offset, offset + length);
  }

  public long getLength() {
    return end - offset;
  }

  /** Maps each of {@code ranges} to a request that encloses it. Close ranges share a request. */
  static Map<ByteRange, ByteRange> coalesceRanges(Collection<ByteRange> ranges) {
    List<ByteRange> sorted = new ArrayList<>(ranges);
    sorted.sort(Comparator.comparingLong(ByteRange::offset));
    Map<ByteRange, ByteRange> requests = new HashMap<>();
    for (int first = 0, next; first < sorted.size(); first = next) {
      long offset = sorted.get(first).offset;
      long end = sorted.get(first).end;
      for (next = first + 1;
          next < sorted.size()
              && sorted.get(next).offset - end <= MAX_GAP_BYTE_COUNT
              && sorted.get(next).end - offset <= MAX_REQUEST_BYTE_COUNT;
          next++) {
        end = Math.max(end, sorted.get(next).end);
      }
      ByteRange request = new ByteRange(offset, end);
      sorted.subList(first, next).forEach(range -> requests.put(range, request));
    }
    return requests;
  }
}
