package io.tablelog.core.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.lock.LockListener;
import io.tablelog.core.lock.LockQueue;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.InboxRequest;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Orders of requests within one round that no simulated run reaches. */
class RoundTest {
  private static final long REQUEST_ID = 7;

  private final Scheduler scheduler = SystemScheduler.getInstance();
  private final TableEngine engine =
      new EnginePool(
              new MemoryObjectStore(InstantSource.system()),
              scheduler,
              EngineSettings.createDefault())
          .getEngine("t");

  /** A lease has no batch id, so only its receipt keeps it from being opened twice. */
  @Test
  void logsEitherARequestOrItsOwnStoredCopy() {
    CommitRequest.Builder request = CommitRequest.newBuilder();
    request.getRecordBuilder().getOpenLeaseBuilder().setTimeoutMs(60_000);
    PendingCommit own = new PendingCommit(request.build(), RequestContext.NONE);
    own.inboxCopy = new InboxCopy(REQUEST_ID, 0);
    PendingCommit stored =
        new PendingCommit(
            InboxRequest.newBuilder().setId(REQUEST_ID).setRequest(request).build(), 0);
    own.loaded = LoadedCommit.loadCommit(own.request, engine.getParts(), null).join();
    stored.loaded = own.loaded;

    assertOnlyFirstIsLogged(own, stored);
    assertOnlyFirstIsLogged(stored, own);
  }

  private void assertOnlyFirstIsLogged(PendingCommit first, PendingCommit second) {
    Round round =
        new Round(
            engine.confirmHead().join(),
            0,
            new BatchTracker(),
            new LockQueue("t", scheduler, /* logsAllLocks= */ true, LockListener.NONE).getDelays(),
            engine.getLog(),
            engine.getParts());

    assertThat(round.decideCommit(first)).isInstanceOf(Decision.AcceptedControlRecord.class);
    assertThat(round.decideCommit(second)).isEqualTo(Decision.Postponed.NEEDS_NEXT_ROUND);
    assertThat(round.buildObject("attempt", "", Optional.empty()).getRecordsList())
        .filteredOn(LogRecord::hasOpenTypedLease)
        .hasSize(1);
  }
}
