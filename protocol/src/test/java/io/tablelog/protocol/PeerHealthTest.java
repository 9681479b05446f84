package io.tablelog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerHealthTest {
  private final PeerHealth health = new PeerHealth(/* isSequencer= */ true);

  @Test
  void waitsLongerForAPeerThatHasReturnedUntilTheAlarmExpires() {
    answerPromptly(100);

    assertThat(countTicksUntilAlarm(Integer.MAX_VALUE)).isEqualTo(8);
    answerPromptly(20);
    assertThat(health.isRecovering()).isTrue();
    assertThat(countTicksUntilAlarm(Integer.MAX_VALUE)).isEqualTo(32);
    answerPromptly(601);
    assertThat(health.isRecovering()).isFalse();
    assertThat(countTicksUntilAlarm(Integer.MAX_VALUE)).isEqualTo(8);
  }

  @Test
  void reportsASlowSequencerOnlyOnceItShouldBeWarm() {
    assertThat(countTicksUntilAlarm(5)).isEqualTo(100);
    answerPromptly(1000);
    assertThat(countTicksUntilAlarm(5)).isEqualTo(12);
    answerPromptly(100);
    assertThat(countTicksUntilAlarm(5)).isGreaterThan(500);
  }

  private int countTicksUntilAlarm(int ticksPerAnswer) {
    int tickCount = 1;
    for (; !health.recordTick(tickCount % ticksPerAnswer != 0); tickCount++) {
      if ((tickCount + 1) % ticksPerAnswer == 0) {
        health.recordAnswer();
      }
    }
    return tickCount;
  }

  private void answerPromptly(int tickCount) {
    health.recordAnswer();
    for (int index = 0; index < tickCount; index++) {
      assertThat(health.recordTick(false)).isFalse();
      health.recordAnswer();
    }
  }
}
