package io.tablelog.enginebench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduledOutageTest {
  @Test
  void parsesAnOutageWithAndWithoutMachines() {
    assertThat(ScheduledOutage.parseText("kill:60:5:0,3"))
        .isEqualTo(
            new ScheduledOutage(
                true, Duration.ofSeconds(60), Duration.ofSeconds(5), List.of(0, 3)));
    assertThat(ScheduledOutage.parseText("pause:1:2"))
        .isEqualTo(
            new ScheduledOutage(false, Duration.ofSeconds(1), Duration.ofSeconds(2), List.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "kill", "stop:1:2", "kill:-1:2", "kill:1:2:", "kill:1:2:a"})
  void refusesOtherText(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ScheduledOutage.parseText(text))
        .withMessageContaining("START_SECONDS");
  }
}
