package io.tablelog.enginebench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.ObjectArrays;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.StreamLoad;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource({"full, 100000000, 600", "large, 1000000000, 2000"})
  void runsTwentyMergesOfAMillionKeysAmongFiveMillionFiles(
      String preset, long rowCount, int streamCount) {
    Settings settings = parseSettings("--preset=" + preset);
    assertThat(settings.rowCount()).isEqualTo(rowCount);
    assertThat(settings.layout().coldFileCount()).isEqualTo(5_000_000);
    assertThat(settings.listJobs())
        .filteredOn(job -> !job.kind().isStatement())
        .hasSize(streamCount);
    assertThat(settings.listJobs())
        .filteredOn(job -> job.kind() == Job.Kind.MERGE)
        .hasSize(20)
        .allSatisfy(
            merge -> {
              assertThat(merge.getDueOffset(0)).hasSeconds(30);
              assertThat(merge.listBatchRows(0).size()).isEqualTo(1_000_000);
            });
  }

  @ParameterizedTest
  @CsvSource({
    "--partial-upserts, needs upserters",
    "--preset=upserts --delete-share=1.5, deleteShare=1.5",
    "--cold-files=-1, coldFileCount=-1",
    "--preset=full --days=10 --merge-overlap=none, mergeCount=20",
    "--preset=mixed --key-without-partition --jobs=type_2_merge, read their target"
  })
  void refusesALoadThatItCannotCheck(String options, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseSettings(options.split(" ")))
        .withMessageContaining(expectedMessage);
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
