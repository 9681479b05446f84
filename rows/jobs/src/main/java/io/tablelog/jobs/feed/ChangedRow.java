package io.tablelog.jobs.feed;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One row of the change feed.
 *
 * @param version the commit that made the change
 * @param timestamp the time of that commit
 * @param values the row by column name, in the order of the schema; a struct is such a map too
 */
public record ChangedRow(
    ChangeType type, long version, Instant timestamp, Map<String, @Nullable Object> values) {}
