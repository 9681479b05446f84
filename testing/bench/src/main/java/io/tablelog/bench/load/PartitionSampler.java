package io.tablelog.bench.load;

import io.tablelog.bench.workload.PartitionRange;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws partitions from a Zipf distribution in which the first is the most frequent. */
final class PartitionSampler {
  private final int firstPartition;
  private final double[] cumulativeWeights;

  PartitionSampler(PartitionRange range, double exponent) {
    firstPartition = range.first();
    cumulativeWeights = new double[range.getSize()];
    double total = 0;
    for (int rank = 0; rank < cumulativeWeights.length; rank++) {
      total += Math.pow(rank + 1, -exponent);
      cumulativeWeights[rank] = total;
    }
  }

  int drawPartition(SplittableRandom random) {
    int position =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
    return firstPartition + (position >= 0 ? position : -position - 1);
  }
}
