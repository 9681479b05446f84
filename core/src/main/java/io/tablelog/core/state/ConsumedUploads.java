package io.tablelog.core.state;

import io.tablelog.core.format.Lease;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The set of upload numbers in a lease's {@code consumed_upload_ranges}. */
public final class ConsumedUploads {
  private ConsumedUploads() {}

  /** Returns whether a record has consumed the upload {@code number} of {@code lease}. */
  public static boolean containsUpload(Lease lease, long number) {
    return countBoundariesThrough(lease.getConsumedUploadRangesList(), number) % 2 == 1;
  }

  /** Returns the ranges of {@code lease} with {@code number} added. */
  static List<Long> addUpload(Lease lease, long number) {
    if (containsUpload(lease, number)) {
      throw new IllegalArgumentException(
          "upload=%d of leaseId=%d is consumed twice".formatted(number, lease.getId()));
    }
    // Toggling both boundaries inserts a range, or extends or joins the adjacent ones.
    List<Long> boundaries = new ArrayList<>(lease.getConsumedUploadRangesList());
    toggleBoundary(boundaries, number);
    toggleBoundary(boundaries, number + 1);
    return boundaries;
  }

  private static int countBoundariesThrough(List<Long> boundaries, long number) {
    return Math.abs(Collections.binarySearch(boundaries, number) + 1);
  }

  private static void toggleBoundary(List<Long> boundaries, long boundary) {
    int index = Collections.binarySearch(boundaries, boundary);
    if (index >= 0) {
      boundaries.remove(index);
    } else {
      boundaries.add(-index - 1, boundary);
    }
  }
}
