package io.tablelog.iceberg.metadata;

/**
 * The answer to a load.
 *
 * @param etag a quoted entity tag that no other response has
 * @param json a LoadTableResult
 */
public record LoadResponse(String etag, byte[] json) {}
