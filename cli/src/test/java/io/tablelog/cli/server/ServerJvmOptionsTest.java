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
    "16384, -Xmx12096m, -Xms12096m",
    "262144, -Xmx31744m, -Xms31744m"
  })
  void sizesHeapFromMemory(long memoryMib, String maximum, String initial) {
    assertThat(ServerJvmOptions.chooseOptions(memoryMib, true, List.of()))
        .contains(maximum, initial, "-XX:+AlwaysPreTouch", "-XX:+UseG1GC");
  }

  @Test
  void choosesTheSerialCollectorOnlyForOneProcessor() {
    assertThat(ServerJvmOptions.chooseCollector(1)).containsExactly("-XX:+UseSerialGC");
    assertThat(ServerJvmOptions.chooseCollector(2)).contains("-XX:+UseG1GC");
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

  @Test
  void leavesCollectorToUserWhoChoosesOne() {
    assertThat(ServerJvmOptions.chooseOptions(16384, true, List.of("-XX:+UseZGC")))
        .doesNotContain("-XX:+UseG1GC");
  }

  @ParameterizedTest
  @CsvSource({
    "server, false",
    "server --bind 127.0.0.1, false",
    "server --bind=localhost, false",
    "server --bind 0.0.0.0, true",
    "server --bind=::, true"
  })
  void isDedicatedOnlyBeyondLoopback(String arguments, boolean expected) {
    assertThat(ServerJvmOptions.isDedicated(List.of(arguments.split(" ")))).isEqualTo(expected);
  }
}
