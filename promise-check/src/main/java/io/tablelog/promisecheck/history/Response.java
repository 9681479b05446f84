package io.tablelog.promisecheck.history;

/**
 * What a client got back.
 *
 * @param version the version committed or read, the original version of a source id mismatch, or 0
 * @param digest the files, rows or changes that a read returned
 */
public record Response(
    Outcome outcome, long version, boolean duplicate, Digest digest, String message) {
  public static Response createCommitted(long version, boolean duplicate) {
    return new Response(Outcome.OK, version, duplicate, Digest.EMPTY, "");
  }

  public static Response createResult(long version, Digest digest) {
    return new Response(Outcome.OK, version, false, digest, "");
  }

  public static Response createFailure(Outcome outcome, long version, String message) {
    return new Response(outcome, version, false, Digest.EMPTY, message);
  }
}
