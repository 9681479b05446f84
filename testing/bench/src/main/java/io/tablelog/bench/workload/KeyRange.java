package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.SplittableRandom;

/** The values of the column {@code key} from {@code first} up to, and excluding, {@code end}. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record KeyRange(double first, double end) {
  /** The difference between the maximum and the minimum key of every file. */
  public static final double FILE_WIDTH = 0.0001;

  public static final KeyRange DEFAULT = new KeyRange(0, 1);
  public static final KeyRange UNBOUNDED =
      new KeyRange(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

  public KeyRange {
    checkArgument(first < end, "key_range=[%s, %s] must have first < end", first, end);
  }

  /** Returns the range that contains only {@code key}. */
  public static KeyRange ofKey(double key) {
    return new KeyRange(key, Math.nextUp(key));
  }

  /** Draws the minimum key of a file that lies inside this range. */
  public double drawFileMinimum(SplittableRandom random) {
    return first + random.nextDouble() * Math.max(0, end - first - FILE_WIDTH);
  }

  /**
   * Returns whether the file with the minimum key {@code keyMinimum} may have a key in this range.
   */
  public boolean overlapsFile(double keyMinimum) {
    return keyMinimum < end && keyMinimum + FILE_WIDTH >= first;
  }
}
