package io.tablelog.protocol;

import java.time.Duration;

/**
 * Decides whether a peer is silent or slow. It counts ticks instead of time, so that a pause of
 * this process does not count against the peer. Not thread-safe.
 *
 * <p>A peer that returns may only be overloaded. Moving its load back and forth would make two
 * sequencers compete, so each such alarm makes the next ones less likely for a while.
 */
final class PeerHealth {
  static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final int SILENCE_TICK_COUNT = 8;

  /** A first connection includes the handshake, and the loading of classes on both sides. */
  private static final int FIRST_SILENCE_TICK_COUNT = 20;

  private static final int MAX_SILENCE_TICK_COUNT = 128;
  private static final int SILENCE_FACTOR_PER_ALARM = 4;
  private static final int ALARM_EXPIRY_TICK_COUNT = 600;
  private static final int COLD_TICK_COUNT = 100;
  private static final int RECOVERY_TICK_COUNT = 100;

  /** A sequencer is slow if its ping was outstanding at this many of the last 16 ticks. */
  private static final int SLOW_TICK_COUNT = 10;

  private final boolean isSequencer;
  private int silenceTickCount = SILENCE_TICK_COUNT;
  private int remainingAlarmTickCount;
  private int remainingRecoveryTickCount;
  private int silentTickCount;
  private boolean hasAnswered;
  private boolean isSlow;

  /** One bit for each of the last 16 ticks. */
  private int lateTicks;

  /** Only a sequencer is so near that late answers show it to be slow. It is busy at first. */
  PeerHealth(boolean isSequencer) {
    this.isSequencer = isSequencer;
    if (isSequencer) {
      raiseTimeouts(COLD_TICK_COUNT);
    }
  }

  /** Returns whether the calls in progress should go to another peer. */
  boolean recordTick(boolean isPingOutstanding) {
    silentTickCount++;
    if (remainingAlarmTickCount > 0 && --remainingAlarmTickCount == 0) {
      silenceTickCount = SILENCE_TICK_COUNT;
    }
    lateTicks = ((lateTicks << 1) & 0xffff) | (isPingOutstanding && isSequencer ? 1 : 0);
    boolean wasSlow = isSlow;
    isSlow =
        Integer.bitCount(lateTicks) >= SLOW_TICK_COUNT && (wasSlow || remainingAlarmTickCount == 0);
    if (wasSlow && !isSlow && remainingAlarmTickCount == 0) {
      raiseTimeouts(ALARM_EXPIRY_TICK_COUNT);
    }
    remainingRecoveryTickCount =
        isSilent() || isSlow ? RECOVERY_TICK_COUNT : Math.max(0, remainingRecoveryTickCount - 1);
    return isSilent() || (isSlow && !wasSlow);
  }

  void recordAnswer() {
    if (isSilent()) {
      raiseTimeouts(ALARM_EXPIRY_TICK_COUNT);
    }
    hasAnswered = true;
    silentTickCount = 0;
  }

  /** Records that no ticks follow until the next call. */
  void recordIdleness() {
    lateTicks = isRecovering() ? 0 : lateTicks;
    silentTickCount = 0;
    remainingRecoveryTickCount = 0;
  }

  boolean isSilent() {
    return silentTickCount
        >= Math.max(silenceTickCount, hasAnswered ? 0 : FIRST_SILENCE_TICK_COUNT);
  }

  boolean isRecovering() {
    return remainingRecoveryTickCount > 0;
  }

  Duration getSilentTime() {
    return TICK_INTERVAL.multipliedBy(silentTickCount);
  }

  private void raiseTimeouts(int durationTickCount) {
    silenceTickCount =
        Math.min(MAX_SILENCE_TICK_COUNT, silenceTickCount * SILENCE_FACTOR_PER_ALARM);
    remainingAlarmTickCount = durationTickCount;
  }
}
