package io.tablelog.promisecheck.history;

/** A data file, by its path relative to the table root. */
public record FileRef(int partition, String path) {}
