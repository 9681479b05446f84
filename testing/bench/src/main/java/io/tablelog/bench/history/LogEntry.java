package io.tablelog.bench.history;

/** One version of a table, as the system under test lists it after the run. */
public record LogEntry(long version, BatchName batch, FileDigest added, FileDigest removed) {}
