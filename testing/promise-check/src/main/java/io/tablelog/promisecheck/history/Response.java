package io.tablelog.promisecheck.history;

import java.util.List;

/**
 * What a client got back.
 *
 * @param version the version committed or read, the original version of a source id mismatch, the
 *     last redacted version of a feed, or 0
 * @param digest the files, rows or changes that a read returned
 * @param redactedFeed the entries of a change feed if any of them is redacted, and otherwise empty
 * @param changedRows the rows of a row-level change feed
 */
public record Response(
    Outcome outcome,
    long version,
    boolean duplicate,
    Digest digest,
    List<LogEntry> redactedFeed,
    List<FeedRow> changedRows,
    String message) {
  public static Response createCommitted(long version, boolean duplicate) {
    return new Response(Outcome.OK, version, duplicate, Digest.EMPTY, List.of(), List.of(), "");
  }

  public static Response createResult(long version, Digest digest) {
    return new Response(Outcome.OK, version, false, digest, List.of(), List.of(), "");
  }

  public static Response createRedactedFeed(long lastRedactedVersion, List<LogEntry> entries) {
    return new Response(
        Outcome.OK, lastRedactedVersion, false, Digest.EMPTY, entries, List.of(), "");
  }

  public static Response createRowFeed(List<FeedRow> rows) {
    return new Response(Outcome.OK, 0, false, Digest.EMPTY, List.of(), rows, "");
  }

  public static Response createFailure(Outcome outcome, long version, String message) {
    return new Response(outcome, version, false, Digest.EMPTY, List.of(), List.of(), message);
  }
}
