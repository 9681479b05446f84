package io.tablelog.bench.load;

import io.tablelog.bench.history.BatchName;

/**
 * One batch that a writer or a merge must commit.
 *
 * @param seed determines the partitions and statistics of the files, so that reruns have the same
 */
record Batch(BatchName name, long seed, CallSample sample) {}
