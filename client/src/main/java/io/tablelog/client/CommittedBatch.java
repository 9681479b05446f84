package io.tablelog.client;

/** A batch in the table's history, with the source id that it was committed with. */
public record CommittedBatch(BatchId batch, long version) {}
