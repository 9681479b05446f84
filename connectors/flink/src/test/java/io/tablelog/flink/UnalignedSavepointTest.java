package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import org.apache.flink.core.fs.Path;
import org.apache.flink.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The connector of commit 9b1592aa stored the fixture for a {@link SequenceJob} without periodic
 * checkpoints. The source emitted the barrier after id 9. One of two subtasks between the source
 * and the sink delayed it, so later ids reached the sink's pending files through the other.
 */
@Tag("slow")
class UnalignedSavepointTest extends FlinkFixture {
  private static final Path FIXTURE =
      Path.fromLocalFile(new File("src/test/fixtures/state-version-2/unaligned"));

  @Test
  void refusesThePendingBatch() throws Exception {
    FileUtils.copy(new Path(FIXTURE, "t"), new Path(getWarehouse(), "t"), false);

    assertThatThrownBy(
            () ->
                SequenceJobFixture.finishFromSavepoint(
                    createSink(), new Path(FIXTURE, "savepoint").toString()))
        .hasStackTraceContaining("assume-aligned-state");

    assertThat(catalog.loadTable("t").getSnapshot().getRowCount()).isZero();
  }
}
