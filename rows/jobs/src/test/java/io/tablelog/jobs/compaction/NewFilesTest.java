package io.tablelog.jobs.compaction;

import static io.tablelog.core.expression.BoundPredicate.ALWAYS_FALSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NewFilesTest {
  private static final long SEQUENCER_LEASE_ID = 7;

  @Test
  void omitsTheSmallFilesOfARunningSequencer() {
    DataFile planned = createFile(1, "planned");
    DataFile appended = createFile(1, "appended");
    DataFile upserted = createFile(SEQUENCER_LEASE_ID, "upserted");

    List<FileGroup> groups =
        new NewFiles(/* planVersion= */ -1, file -> true)
            .extendGroups(
                List.of(new FileGroup(List.of(planned))),
                List.of(planned, appended, upserted),
                new LeaseClaims(
                    ALWAYS_FALSE, ALWAYS_FALSE, ALWAYS_FALSE, Set.of(SEQUENCER_LEASE_ID)),
                TableDefinition.parseText("id long"));

    assertThat(groups).containsExactly(new FileGroup(List.of(planned, appended)));
  }

  private static DataFile createFile(long leaseId, String name) {
    return DataFile.builder()
        .setPath("data/%d/1/%s.parquet".formatted(leaseId, name))
        .setByteCount(1000)
        .setRowCount(10)
        .build();
  }
}
