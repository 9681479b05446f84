package io.tablelog.promisecheck.history;

/**
 * A request and its response. Times are from the host's monotonic clock, which all processes share.
 *
 * @param process names one start of a client process, which has one table handle
 * @param endNanos {@link Long#MAX_VALUE} if there was no response
 */
public record Call(
    String process, long id, long startNanos, long endNanos, Request request, Response response) {
  public boolean hasOutcome(Outcome outcome) {
    return response.outcome() == outcome;
  }
}
