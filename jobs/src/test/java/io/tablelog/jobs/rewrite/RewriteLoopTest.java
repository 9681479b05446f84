package io.tablelog.jobs.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.storage.MemoryObjectStore;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RewriteLoopTest {
  /** Makes every round seem to take a minute. */
  private static final class SlowTicker extends Ticker {
    private long minuteCount;

    @Override
    public long read() {
      return Duration.ofMinutes(minuteCount++).toNanos();
    }
  }

  /** Deletes every file, while another writer appends one in each of the first two rounds. */
  private record ContendedDelete(Table table, List<Boolean> reservedByRound) implements Rewriter {
    @Override
    public Predicate getReadPredicate() {
      return Predicates.alwaysTrue();
    }

    @Override
    public List<FileRewrite> rewriteFiles(List<DataFile> files) {
      assertThat(files).hasSize(1);
      boolean reserved =
          table.getLeases().stream().anyMatch(lease -> lease.reservedUntil().isPresent());
      reservedByRound.add(reserved);
      if (!reserved && reservedByRound.size() < 3) {
        appendFile(table);
      }
      return List.of(new FileRewrite(files, List.of()));
    }
  }

  @Test
  void catchesUpAfterLongRoundsWithoutDelayingOtherWriters() {
    try (Catalog catalog =
        Catalog.builder().setObjectStore(new MemoryObjectStore(Clock.systemUTC())).build()) {
      Table table = catalog.createTable("t", TableDefinition.parseText("id int"));
      appendFile(table);
      ContendedDelete delete = new ContendedDelete(table, new ArrayList<>());
      try (Transaction transaction = table.beginTransaction()) {
        RedoPolicy policy = RedoPolicy.DEFAULT.withReservation(Duration.ofMinutes(1));
        JobResult result =
            new RewriteLoop(transaction, delete, policy).runRounds(null, new SlowTicker());
        assertThat(result.removed().fileCount()).isEqualTo(3);
      }
      assertThat(delete.reservedByRound()).containsExactly(false, false, false);
      assertThat(table.getSnapshot().scanFiles(Predicates.alwaysTrue())).isEmpty();
    }
  }

  private static void appendFile(Table table) {
    try (Append append = table.beginAppend()) {
      append.addFiles(
          List.of(
              DataFile.builder()
                  .setPath(append.getFileAllocator().allocatePath())
                  .setRowCount(1)
                  .setByteCount(1)
                  .build()));
      append.commitWithoutBatchId();
    }
  }
}
