package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.runtime.SystemScheduler;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads with a staleness bound, whose responder has not seen the latest commit. */
class StaleReadTest extends InterceptedFixture {
  private static final Duration MAX_STALENESS = Duration.ofHours(1);

  private final EnginePool otherPool =
      new EnginePool(store, SystemScheduler.getInstance(), EngineSettings.createDefault());
  private AsyncTable first;
  private AsyncTable second;

  @BeforeEach
  void commitBehindTheResponder() {
    first = intercepted.loadTable("tags").join();
    second = intercepted.loadTable("tags").join();
    appendFiles(table, "a", 1);
  }

  @AfterEach
  void closeOtherPool() {
    otherPool.shutDown().join();
  }

  @Test
  void returnsNoOlderSnapshotThanAnotherHandleOfTheCatalog() {
    long version = readHeadFromOtherResponder();

    assertThat(second.getSnapshot(MAX_STALENESS).join().getVersion()).isEqualTo(version);
  }

  @Test
  void returnsNoOlderPlanThanAnotherHandleOfTheCatalog() {
    long version = readHeadFromOtherResponder();

    ScanPlan plan = second.planScan(Predicates.alwaysTrue(), MAX_STALENESS).join();
    assertThat(plan.snapshot().getVersion()).isEqualTo(version);
  }

  private long readHeadFromOtherResponder() {
    readHandler = otherPool::readSnapshot;
    long version = first.getSnapshot(Duration.ZERO).join().getVersion();
    readHandler = pool::readSnapshot;
    return version;
  }
}
