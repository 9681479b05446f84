package io.tablelog.core.batch;

import io.tablelog.core.format.BatchRecord;
import org.jspecify.annotations.Nullable;

/**
 * What the runs hold for one batch key.
 *
 * @param record the batch's commit, or null if the runs have none
 * @param maximumBatchNumber the writer's greatest batch number in the runs, or -1
 */
public record BatchLookup(@Nullable BatchRecord record, long maximumBatchNumber) {}
