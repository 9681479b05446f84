package io.tablelog.client;

import java.util.List;

/**
 * A page of the history or of the change feed.
 *
 * @param items in version order; may be empty
 * @param throughVersion the last version covered: the next page starts after it
 */
public record VersionPage<T>(List<T> items, long throughVersion) {}
