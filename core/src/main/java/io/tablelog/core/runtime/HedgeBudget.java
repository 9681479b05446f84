package io.tablelog.core.runtime;

import java.time.Duration;

/**
 * Limits the copies of slow requests that gain nothing. When requests wait in a queue or share a
 * full link, each copy is slower than its original, and delays all other requests. It is a token
 * bucket, in which a copy of a small request costs one token. Thread-safe.
 */
final class HedgeBudget {
  private static final double MAX_TOKEN_COUNT = 10;

  /** Twice the share of requests that are hedged on a healthy store. */
  private static final double TOKENS_PER_REQUEST = 0.2;

  /** The estimated transfer time of 1 MB. */
  private static final double TRANSFER_NANOS_PER_TOKEN = 40e6;

  private double tokenCount = MAX_TOKEN_COUNT;

  /** Returns the cost in tokens of a copy whose body takes {@code transferTime}. */
  static double computeCost(Duration transferTime) {
    return Math.min(MAX_TOKEN_COUNT, 1 + transferTime.toNanos() / TRANSFER_NANOS_PER_TOKEN);
  }

  synchronized boolean trySpendTokens(double cost) {
    boolean isAffordable = tokenCount >= cost;
    if (isAffordable) {
      tokenCount -= cost;
    }
    return isAffordable;
  }

  /** Records that a request with {@code cost} has succeeded, and refunds its useful copies. */
  synchronized void recordSuccess(double cost, int refundedCopyCount) {
    tokenCount =
        Math.min(MAX_TOKEN_COUNT, tokenCount + cost * (TOKENS_PER_REQUEST + refundedCopyCount));
  }
}
