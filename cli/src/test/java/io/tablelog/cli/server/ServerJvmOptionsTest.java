package io.tablelog.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServerJvmOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "256, -Xmx128m, -Xms128m",
    "1024, -Xmx576m, -Xms576m",
    "16384, -Xmx12096m, -Xms4096m"
  })
  void sizesHeapFromMemory(long memoryMib, String maximum, String initial) {
    assertThat(ServerJvmOptions.chooseOptions(memoryMib, true, List.of()))
        .contains(maximum, initial);
  }

  @Test
  void reservesNoMemoryOnSharedMachine() {
    assertThat(ServerJvmOptions.chooseOptions(16384, false, List.of()))
        .contains("-Xmx12096m")
        .noneMatch(option -> option.startsWith("-Xms") || option.contains("PreTouch"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Xmx1g", "-Xms20g", "-XX:MaxRAMPercentage=10", "-XX:MaxHeapSize=1g"})
  void leavesHeapToUserWhoSizesIt(String userOption) {
    assertThat(ServerJvmOptions.chooseOptions(16384, true, List.of(userOption)))
        .noneMatch(option -> option.startsWith("-Xm"));
  }
}
