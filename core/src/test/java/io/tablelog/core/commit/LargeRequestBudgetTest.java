package io.tablelog.core.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.service.RequestContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LargeRequestBudgetTest {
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
    List<PendingCommit> queue = Collections.nCopies(20, LARGE);

    assertThat(queue).allMatch(new LargeRequestBudget(queue)::tryCharge);
  }

  private static List<PendingCommit> admitRequests(int largeCount, PendingCommit large) {
    List<PendingCommit> queue = new ArrayList<>(Collections.nCopies(largeCount, large));
    queue.add(SMALL);
    return queue.stream().filter(new LargeRequestBudget(queue)::tryCharge).toList();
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
