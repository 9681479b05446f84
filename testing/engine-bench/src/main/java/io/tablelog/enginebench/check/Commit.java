package io.tablelog.enginebench.check;

/**
 * One entry of a table's history.
 *
 * @param writerId a job's name, or any other text for a commit that changes no row of a job
 * @param fileCountChange the number of added files minus that of removed files
 */
public record Commit(
    String writerId,
    long batchNumber,
    long timestampMs,
    long addedRowCount,
    long fileCountChange) {}
