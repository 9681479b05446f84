package io.tablelog.promisecheck.history;

import java.util.List;
import java.util.Map;

/**
 * What the coordinator observed after the faults stopped.
 *
 * @param log all commits from version 1, read from storage by a new catalog; with a primary key,
 *     one entry without files for each batch of a commit
 * @param deletionNanos when the store first deleted each key, relative to the table root
 * @param dataKeys the data objects that are left after the last cleanup pass; empty with a primary
 *     key
 * @param recoveryNanos when the last fault ended
 * @param survivors the client processes that were running then
 * @param unexpectedExits the processes that ended although no fault ended them
 * @param faultCounts how often each fault was injected
 */
public record RunSummary(
    List<LogEntry> log,
    Map<String, Long> deletionNanos,
    List<String> dataKeys,
    long retentionMillis,
    long leaseTimeoutMillis,
    long recoveryNanos,
    List<String> survivors,
    List<String> unexpectedExits,
    Map<String, Integer> faultCounts) {}
