package io.tablelog.maintenance;

/**
 * What a repair found and did.
 *
 * @param version the head's version when the repair began
 * @param logObjectCount the length of the log, which has no gap
 * @param replacedBaseline whether the baseline was damaged, and has been written again
 * @param filesWithoutStatisticsCount the files whose original statistics no footer reproduced
 */
public record RepairResult(
    long version,
    long logObjectCount,
    boolean replacedBaseline,
    long filesWithoutStatisticsCount) {}
