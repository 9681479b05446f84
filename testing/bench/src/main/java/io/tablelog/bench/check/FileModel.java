package io.tablelog.bench.check;

import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.history.FileArray;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.history.Preload;
import io.tablelog.bench.workload.KeyRange;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The reference model: every file that was ever live, with the versions that added and removed it.
 * Files are stored in partition order, and indexed by key as well.
 */
final class FileModel {
  private static final int NOT_REMOVED = Integer.MAX_VALUE;
  private static final int KEY_BUCKET_COUNT = 1 << 15;

  private final long baseVersion;
  private final long[] pathHashes;
  private final int[] partitions;
  private final double[] keyMinimums;
  // Versions are stored as differences from baseVersion.
  private final int[] addedOffsets;
  private final int[] removedOffsets;
  private final int[] partitionStarts;
  private final int[] keyBucketStarts = new int[KEY_BUCKET_COUNT + 1];
  private final int[] indexesByKey;

  /** Builds the model, and reports each removal of a file that was not live. */
  FileModel(Preload preload, CommitOrder order, Findings findings) {
    baseVersion = order.baseVersion();
    List<FileArray> additions = new ArrayList<>(List.of(preload.files()));
    order.commits().forEach(commit -> additions.add(commit.addedFiles));
    int partitionCount = streamPartitions(additions).max().orElse(0) + 1;
    partitionStarts = new int[partitionCount + 1];
    streamPartitions(additions).forEach(partition -> partitionStarts[partition + 1]++);
    Arrays.parallelPrefix(partitionStarts, Integer::sum);

    int fileCount = partitionStarts[partitionCount];
    pathHashes = new long[fileCount];
    partitions = new int[fileCount];
    keyMinimums = new double[fileCount];
    addedOffsets = new int[fileCount];
    int[] nextIndexes = partitionStarts.clone();
    for (int offset = 0; offset < additions.size(); offset++) {
      FileArray files = additions.get(offset);
      for (int source = 0; source < files.getSize(); source++) {
        int index = nextIndexes[files.getPartition(source)]++;
        pathHashes[index] = files.getPathHash(source);
        partitions[index] = files.getPartition(source);
        keyMinimums[index] = files.getKeyMinimum(source);
        addedOffsets[index] = offset;
      }
    }
    removedOffsets = findRemovals(order, findings);
    indexesByKey = buildKeyIndex();
  }

  private static IntStream streamPartitions(List<FileArray> additions) {
    return additions.stream()
        .flatMapToInt(files -> IntStream.range(0, files.getSize()).map(files::getPartition));
  }

  private int[] findRemovals(CommitOrder order, Findings findings) {
    Long2IntOpenHashMap offsetsByPathHash = new Long2IntOpenHashMap();
    offsetsByPathHash.defaultReturnValue(NOT_REMOVED);
    for (int offset = 1; offset <= order.commits().size(); offset++) {
      CommitAttempt commit = order.getCommit(baseVersion + offset);
      for (int index = 0; index < commit.removedFiles.getSize(); index++) {
        if (offsetsByPathHash.putIfAbsent(commit.removedFiles.getPathHash(index), offset)
            != NOT_REMOVED) {
          findings.addViolation(Violation.REMOVED_FILE_NOT_LIVE, commit);
        }
      }
    }
    int[] offsets = new int[pathHashes.length];
    Arrays.parallelSetAll(offsets, index -> offsetsByPathHash.get(pathHashes[index]));
    for (int index = 0; index < offsets.length; index++) {
      if (offsets[index] != NOT_REMOVED && offsets[index] > addedOffsets[index]) {
        offsetsByPathHash.remove(pathHashes[index]);
      }
    }
    for (int offset : offsetsByPathHash.values()) {
      findings.addViolation(Violation.REMOVED_FILE_NOT_LIVE, order.getCommit(baseVersion + offset));
    }
    return offsets;
  }

  private int[] buildKeyIndex() {
    Arrays.stream(keyMinimums).forEach(key -> keyBucketStarts[getKeyBucket(key) + 1]++);
    Arrays.parallelPrefix(keyBucketStarts, Integer::sum);
    int[] nextPositions = keyBucketStarts.clone();
    int[] indexes = new int[keyMinimums.length];
    for (int index = 0; index < indexes.length; index++) {
      indexes[nextPositions[getKeyBucket(keyMinimums[index])]++] = index;
    }
    return indexes;
  }

  private static int getKeyBucket(double key) {
    return (int) Math.max(0, Math.min(KEY_BUCKET_COUNT - 1, key * KEY_BUCKET_COUNT));
  }

  /** Returns the digest of the files that are live at {@code version} and match {@code query}. */
  FileDigest computeDigest(FileQuery query, long version) {
    int firstPosition =
        keyBucketStarts[getKeyBucket(query.keys().first() - 2 * KeyRange.FILE_WIDTH)];
    int endPosition = keyBucketStarts[getKeyBucket(query.keys().end()) + 1];
    long partitionFileCount =
        query.partitions().stream()
            .mapToLong(range -> getPartitionStart(range.end()) - getPartitionStart(range.first()))
            .sum();
    int offset = (int) (version - baseVersion);
    if (endPosition - firstPosition < partitionFileCount) {
      return sumMatches(
          query, offset, firstPosition, endPosition, position -> indexesByKey[position]);
    }
    return query.partitions().stream()
        .map(
            range ->
                sumMatches(
                    query,
                    offset,
                    getPartitionStart(range.first()),
                    getPartitionStart(range.end()),
                    IntUnaryOperator.identity()))
        .reduce(FileDigest.EMPTY, FileDigest::addDigest);
  }

  private FileDigest sumMatches(
      FileQuery query, int offset, int first, int end, IntUnaryOperator getIndex) {
    long fileCount = 0;
    long hashSum = 0;
    for (int position = first; position < end; position++) {
      int index = getIndex.applyAsInt(position);
      if (addedOffsets[index] <= offset
          && offset < removedOffsets[index]
          && query.matchesFile(partitions[index], keyMinimums[index])) {
        fileCount++;
        hashSum += pathHashes[index];
      }
    }
    return new FileDigest(fileCount, hashSum);
  }

  private int getPartitionStart(int partition) {
    return partitionStarts[Math.min(partition, partitionStarts.length - 1)];
  }

  int getFileCount() {
    return pathHashes.length;
  }

  long getPathHash(int index) {
    return pathHashes[index];
  }

  long getAddedVersion(int index) {
    return baseVersion + addedOffsets[index];
  }

  boolean isRemoved(int index) {
    return removedOffsets[index] != NOT_REMOVED;
  }

  long getRemovedVersion(int index) {
    return baseVersion + removedOffsets[index];
  }
}
