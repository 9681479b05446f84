package io.tablelog.client;

import java.time.Instant;

/** A writer id's batch with the highest number, and the timestamp of its commit. */
public record WriterInfo(CommittedBatch lastBatch, Instant committedAt) {}
