package io.tablelog.core.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.service.RequestContext;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

final class PacingTest {
  private static final PendingCommit SMALL = createRequest(300);
  private static final PendingCommit LARGE = createRequest(128 << 10);

  @Test
  void admitsSmallRequestBehindBurstOfLargeOnes() {
    assertThat(admitRequests(20, LARGE)).containsExactly(LARGE, LARGE, LARGE, LARGE, SMALL);
  }

  @Test
  void admitsAnEighthOfALongBacklog() {
    assertThat(admitRequests(800, LARGE)).filteredOn(LARGE::equals).hasSize(100);
  }

  @Test
  void admitsOneRequestThatExceedsTheBudget() {
    PendingCommit oversized = createRequest(1 << 20);

    assertThat(admitRequests(2, oversized)).containsExactly(oversized, SMALL);
  }

  @Test
  void admitsAllLargeRequestsWhenNoSmallOneWaits() {
    Queue<PendingCommit> queue = new ArrayDeque<>(Collections.nCopies(20, LARGE));

    assertThat(Pacing.deferLargeRequests(queue)).isEmpty();
    assertThat(queue).hasSize(20);
  }

  private static List<PendingCommit> admitRequests(int largeCount, PendingCommit large) {
    Queue<PendingCommit> queue = new ArrayDeque<>(Collections.nCopies(largeCount, large));
    queue.add(SMALL);
    List<PendingCommit> deferred = Pacing.deferLargeRequests(queue);
    assertThat(deferred).hasSize(largeCount + 1 - queue.size());
    return List.copyOf(queue);
  }

  private static PendingCommit createRequest(int inlineByteCount) {
    CommitRequest.Builder request = CommitRequest.newBuilder();
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .getDataBuilder()
        .getAddedBuilder()
        .setInlineFiles(ByteString.copyFrom(new byte[inlineByteCount]));
    return new PendingCommit(request.build(), RequestContext.NONE);
  }
}
