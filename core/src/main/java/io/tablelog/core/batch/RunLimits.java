package io.tablelog.core.batch;

/**
 * The sizes that a writer of runs chooses. Readers do not depend on them.
 *
 * @param blockByteCount what a lookup downloads from one run
 * @param segmentByteCount what a merge buffers, and the least that it advances per checkpoint
 * @param indexedWriterCount the most writers whose maxima a segment's index holds
 * @param smallestTierRecordCount runs below this size all belong to the first tier
 */
record RunLimits(
    int blockByteCount, int segmentByteCount, int indexedWriterCount, int smallestTierRecordCount) {
  static final RunLimits DEFAULT = new RunLimits(16 << 10, 8 << 20, 8192, 1024);
}
