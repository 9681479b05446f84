package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonFormat;

/** The partitions from {@code first} up to, and excluding, {@code end}. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record PartitionRange(int first, int end) {
  public PartitionRange {
    checkArgument(
        first >= 0 && first < end,
        "partition_range=[%s, %s] must have 0 <= first < end",
        first,
        end);
  }

  public int getSize() {
    return end - first;
  }

  /**
   * Returns one of {@code sliceCount} equal slices. Slices overlap if there are too few partitions.
   */
  public PartitionRange getSlice(int sliceIndex, int sliceCount) {
    int sliceFirst = first + (int) ((long) getSize() * sliceIndex / sliceCount);
    int sliceEnd = first + (int) ((long) getSize() * (sliceIndex + 1) / sliceCount);
    return new PartitionRange(sliceFirst, Math.max(sliceEnd, sliceFirst + 1));
  }
}
