package io.tablelog.bench.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.Arrays;

/** A growable list of files, stored as 20 bytes each. Not thread-safe. */
public final class FileArray {
  private long[] pathHashes;
  private int[] partitions;
  private double[] keyMinimums;
  private int size;

  @JsonCreator
  private FileArray() {
    this(0);
  }

  public FileArray(int capacity) {
    pathHashes = new long[capacity];
    partitions = new int[capacity];
    keyMinimums = new double[capacity];
  }

  public void addFile(long pathHash, int partition, double keyMinimum) {
    if (size == pathHashes.length) {
      int capacity = Math.max(2, size * 2);
      pathHashes = Arrays.copyOf(pathHashes, capacity);
      partitions = Arrays.copyOf(partitions, capacity);
      keyMinimums = Arrays.copyOf(keyMinimums, capacity);
    }
    pathHashes[size] = pathHash;
    partitions[size] = partition;
    keyMinimums[size++] = keyMinimum;
  }

  public int getSize() {
    return size;
  }

  public long getPathHash(int index) {
    return pathHashes[index];
  }

  public int getPartition(int index) {
    return partitions[index];
  }

  public double getKeyMinimum(int index) {
    return keyMinimums[index];
  }

  public FileDigest computeDigest() {
    return new FileDigest(size, Arrays.stream(pathHashes, 0, size).sum());
  }
}
