package io.tablelog.enginebench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.StreamLoad;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

class PresetTest {
  @ParameterizedTest
  @EnumSource
  void letsAnOptionOverrideThePreset(Preset preset) {
    assertThat(parseSettings("--writers=7", "--preset=" + preset).streams().writerCount())
        .isEqualTo(7);
  }

  @Test
  void offersAMillionRowsEachSecondAtTheLargeLoad() {
    StreamLoad streams = parseSettings("--preset=large").streams();
    long rowCount =
        (long) streams.writerCount() * streams.rowsPerAppend()
            + (long) streams.upserterCount() * streams.rowsPerUpsert();
    assertThat(rowCount / streams.interval().toSeconds()).isEqualTo(1_000_000);
  }

  @Test
  void runsNoStatementBesideTheUpserts() {
    assertThat(parseSettings("--preset=upserts").listJobs()).hasSize(300);
  }

  private static Settings parseSettings(String... options) {
    String[] arguments = ObjectArrays.concat("--archive=unused", options);
    CommandLine commandLine = EngineBench.createCommandLine(arguments);
    commandLine.parseArgs(arguments);
    return commandLine
        .<EngineBench>getCommand()
        .load
        .createSettings(StreamLoad.UpsertApi.CHANGE_BATCH);
  }
}
