package io.tablelog.core.head;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.RedactedLogException;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The reader knows the head's sequence, as from a listing, but has not read that object. */
class BaselineRetryTest {
  private static final long HEAD_SEQUENCE = 40;
  private static final long BASELINE_SEQUENCE = 12;

  @Test
  void retriesIfOnlyTheHeadNamesTheBaseline() {
    assertThat(replayRedactedObject(BASELINE_SEQUENCE)).isCompletedWithValue(HEAD_SEQUENCE);
  }

  @Test
  void failsForARedactedObjectAfterTheBaseline() {
    assertThatThrownBy(replayRedactedObject(BASELINE_SEQUENCE + 1)::join)
        .hasCauseInstanceOf(RedactedLogException.class);
  }

  private static CompletableFuture<Long> replayRedactedObject(long sequence) {
    ObjectStore store = new MemoryObjectStore(InstantSource.system());
    LogObject head =
        LogObject.newBuilder()
            .setSequence(HEAD_SEQUENCE)
            .setBaseline(Baseline.newBuilder().setSequence(BASELINE_SEQUENCE))
            .build();
    store.putObject(LogFile.getKey(HEAD_SEQUENCE), LogFile.encodeBody(head)).join();
    return BaselineRetry.runReplay(
        new LogReader("tags", store, new LogCache(1 << 20)),
        HEAD_SEQUENCE,
        () -> failedFuture(new RedactedLogException(sequence)),
        CompletableFuture::completedFuture);
  }
}
