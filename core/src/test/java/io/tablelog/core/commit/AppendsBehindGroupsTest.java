package io.tablelog.core.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.PredicateProto;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.service.RequestContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendsBehindGroupsTest {
  private static final Decision.Answer ACCEPTANCE = Decision.acceptCommit(2);
  private static final Decision.Answer CONFLICT =
      Decision.refuseCommit(Refusal.newBuilder().setReason(Refusal.Reason.CONFLICT).build());

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<PendingCommit> nextRound = new ArrayList<>();
  private final List<PendingCommit> sameRound = new ArrayList<>();
  private final AppendsBehindGroups appends =
      new AppendsBehindGroups(scheduler, scheduler, nextRound::add);
  private final PendingCommit append = createAppend();

  @Test
  void delaysNothingBesideOccasionalGroups() {
    assertThat(appends.tryDelayAppend(append)).isFalse();
    decideGroup(ACCEPTANCE);
    scheduler.runFor(Duration.ofSeconds(1));
    decideGroup(ACCEPTANCE);

    assertThat(appends.tryDelayAppend(append)).isFalse();
  }

  @Test
  void addsAnAppendToTheRoundOfTheNextAcceptedGroup() {
    decideGroup(CONFLICT);

    assertThat(appends.tryDelayAppend(append)).isTrue();
    decideGroup(CONFLICT);
    assertThat(sameRound).isEmpty();
    decideGroup(ACCEPTANCE);
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(sameRound).containsExactly(append);
    assertThat(nextRound).isEmpty();
    assertThat(appends.tryDelayAppend(createAppend())).isFalse();
  }

  @Test
  void delaysAnAppendOnlyOnceIfNoGroupArrives() {
    decideGroup(ACCEPTANCE);
    decideGroup(ACCEPTANCE);

    assertThat(appends.tryDelayAppend(append)).isTrue();
    scheduler.runFor(Duration.ofMillis(301));

    assertThat(nextRound).containsExactly(append);
    assertThat(appends.tryDelayAppend(append)).isFalse();
  }

  @Test
  void delaysAppendsDuringTheRedoOfARefusedGroup() {
    decideGroup(CONFLICT);

    assertAppendFollowsSlowGroup();
  }

  @Test
  void delaysAppendsUntilTheNextGroupOfASequencerWithABacklog() {
    decideGroup(ACCEPTANCE, 4);
    decideGroup(ACCEPTANCE, 4);

    assertAppendFollowsSlowGroup();
  }

  @Test
  void releasesAppendsAfterOneSecondOfConflicts() {
    decideGroup(CONFLICT);
    scheduler.runFor(Duration.ofMillis(900));
    decideGroup(CONFLICT);

    assertThat(appends.tryDelayAppend(append)).isTrue();
    scheduler.runFor(Duration.ofMillis(101));

    assertThat(nextRound).containsExactly(append);
  }

  private void assertAppendFollowsSlowGroup() {
    assertThat(appends.tryDelayAppend(append)).isTrue();
    scheduler.runFor(Duration.ofMillis(700));
    assertThat(append.response).isCompletedWithValue(DelayedCommits.RETRY_RESPONSE);
    PendingCommit retry = createAppend();
    assertThat(appends.tryDelayAppend(retry)).isTrue();
    decideGroup(ACCEPTANCE);

    assertThat(sameRound).containsExactly(retry);
    assertThat(nextRound).isEmpty();
  }

  private void decideGroup(Decision.Answer answer) {
    decideGroup(answer, 1);
  }

  private void decideGroup(Decision.Answer answer, int memberCount) {
    CommitRequest.Builder request =
        append.request.toBuilder().addReadPredicates(PredicateProto.getDefaultInstance());
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .addAllMembers(Collections.nCopies(memberCount, GroupMember.getDefaultInstance()));
    appends.recordAnswer(
        new PendingCommit(request.build(), RequestContext.NONE), answer, sameRound);
    appends.startRound();
  }

  private static PendingCommit createAppend() {
    CommitRequest.Builder request = CommitRequest.newBuilder();
    request.getRecordBuilder().getEntryBuilder().getDataBuilder().getAddedBuilder().setFileCount(1);
    return new PendingCommit(request.build(), RequestContext.NONE);
  }
}
