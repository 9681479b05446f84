package io.tablelog.bench.history;

/** The writer id and batch number of a commit. */
public record BatchName(String writerId, long batchNumber) {}
