package io.tablelog.enginebench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.enginebench.workload.StreamLoad.UpsertApi;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JobTest {
  private final Settings settings = TestSettings.createSettings(60, UpsertApi.CHANGE_BATCH);

  @Test
  void multipliesTheRowsOfTheMiddleThird() {
    Job writer = new Job(settings, Job.Kind.JAVA_WRITER, 0);
    assertThat(LongStream.range(0, 6).mapToObj(number -> writer.listBatchRows(number).size()))
        .containsExactly(200, 200, 600, 600, 200, 200);
  }

  @Test
  void repeatsAnUpsertBatchOfDistinctKeys() {
    Job upserter = new Job(settings, Job.Kind.UPSERT, 0);
    assertThat(upserter.listBatchRows(1))
        .isEqualTo(upserter.listBatchRows(1))
        .extracting(SourceRow::userId)
        .hasSize(100)
        .doesNotHaveDuplicates();
  }

  @Test
  void givesMergesTheirOwnDaysOrKeys() {
    assertThat(listMergedRows(MergeOverlap.NONE, 0))
        .hasSize(40)
        .extracting(SourceRow::day)
        .containsOnly(0);
    assertThat(listMergedRows(MergeOverlap.NONE, 1))
        .hasSize(40)
        .extracting(SourceRow::day)
        .containsOnly(1);
    List<SourceRow> rows = new ArrayList<>(listMergedRows(MergeOverlap.FILES, 0));
    assertThat(rows).extracting(SourceRow::day).containsOnly(0, 1);
    rows.addAll(listMergedRows(MergeOverlap.FILES, 1));
    assertThat(rows).extracting(SourceRow::userId).hasSize(80).doesNotHaveDuplicates();
  }

  private static List<SourceRow> listMergedRows(MergeOverlap overlap, int mergeIndex) {
    return TestSettings.createSettings(
            TableLayout.DEFAULT,
            KeyShape.DEFAULT,
            overlap,
            Job.Kind.DELETE,
            Job.Kind.MERGE,
            Job.Kind.MERGE)
        .listJobs()
        .stream()
        .filter(job -> job.kind() == Job.Kind.MERGE)
        .toList()
        .get(mergeIndex)
        .listBatchRows(0);
  }

  @Test
  void skewsDaysAndKeys() {
    SplittableRandom random = new SplittableRandom(1);
    StreamLoad streams = settings.streams();
    IntStream days = IntStream.generate(() -> streams.drawDay(random)).limit(10_000);
    assertThat(days.filter(day -> day == StreamLoad.HOT_DAY).count()).isBetween(5800L, 6200L);
    IntStream keys =
        IntStream.generate(() -> streams.drawKeyIndex(random, 1_000_000)).limit(10_000);
    assertThat(keys.filter(keyIndex -> keyIndex < 1000).count()).isBetween(4600L, 5000L);
  }
}
