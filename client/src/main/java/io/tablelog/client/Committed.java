package io.tablelog.client;

import java.io.Serializable;

/**
 * A durable commit.
 *
 * @param version the version that holds the batch
 * @param duplicate whether an earlier request committed the batch. That may be this call's own
 *     first attempt, when its response was lost.
 */
public record Committed(long version, boolean duplicate) implements Serializable {}
