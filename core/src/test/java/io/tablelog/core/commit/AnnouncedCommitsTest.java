package io.tablelog.core.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.index.LoadedSet;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.FileAnnouncement;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.service.RequestContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AnnouncedCommitsTest {
  private static final long REQUEST_ID = 7;
  private static final Decision.Response ACCEPTANCE = Decision.acceptCommit(2);
  private static final Decision.Response CONFLICT =
      Decision.refuseCommit(Refusal.newBuilder().setReason(Refusal.Reason.CONFLICT).build());
  private static final FileList FILES =
      FileList.of(List.of(DataFile.builder().setPath("data/1/1/a.parquet").setRowCount(1).build()));

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<PendingCommit> nextRound = new ArrayList<>();
  private final List<PendingCommit> sameRound = new ArrayList<>();
  private final AnnouncedCommits announced =
      new AnnouncedCommits(scheduler, scheduler, nextRound::add, pending -> {});
  private final PendingCommit append = createAppend();
  private BoundPredicate groupReads = BoundPredicate.ALWAYS_TRUE;

  @Test
  void delaysNothingBesideOccasionalGroups() {
    assertThat(announced.tryDelayAppend(append)).isFalse();
    decideGroup(ACCEPTANCE);
    scheduler.runFor(Duration.ofSeconds(1));
    decideGroup(ACCEPTANCE);

    assertThat(announced.tryDelayAppend(append)).isFalse();
  }

  @Test
  void delaysNoAppendOutsideTheKeysOfTheLastGroup() {
    groupReads = BoundPredicate.ALWAYS_FALSE;
    decideGroup(CONFLICT);

    assertThat(announced.tryDelayAppend(append)).isFalse();
    assertThat(takeAnnouncements()).isEmpty();
  }

  @Test
  void addsAnAppendToTheRoundOfTheAcceptedGroupThatAdmitsIt() {
    decideGroup(CONFLICT);
    assertThat(announced.tryDelayAppend(append)).isTrue();
    assertThat(takeAnnouncements()).map(FileAnnouncement::getRequestId).containsExactly(REQUEST_ID);

    decideGroup(ACCEPTANCE);
    decideGroup(CONFLICT, REQUEST_ID);
    assertThat(sameRound).isEmpty();
    decideGroup(ACCEPTANCE, REQUEST_ID);

    assertThat(sameRound).containsExactly(append);
    assertThat(announced.tryDelayAppend(append)).isFalse();
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(nextRound).isEmpty();
  }

  @Test
  void announcesTheCopiesOfAnAppendOnceAndReleasesThemAfterOneSecond() {
    for (int count = 0; count < 3; count++) {
      decideGroup(CONFLICT);
      PendingCommit copy = createAppend();
      assertThat(announced.tryDelayAppend(copy)).isTrue();
      scheduler.runFor(Duration.ofMillis(301));
      assertThat(copy.response.join().hasRetryAfterMs()).isTrue();
    }
    decideGroup(CONFLICT);
    assertThat(announced.tryDelayAppend(append)).isTrue();
    scheduler.runFor(Duration.ofMillis(100));

    assertThat(nextRound).containsExactly(append);
    assertThat(announced.tryDelayAppend(append)).isFalse();
    assertThat(takeAnnouncements()).hasSize(1);
  }

  @Test
  void releasesAnAppendOnceTheSequencerHasStopped() {
    decideGroup(CONFLICT);
    scheduler.runFor(Duration.ofMillis(400));
    assertThat(announced.tryDelayAppend(append)).isTrue();
    scheduler.runFor(Duration.ofMillis(301));

    assertThat(nextRound).containsExactly(append);
    assertThat(announced.tryDelayAppend(append)).isFalse();
  }

  @Test
  void announcesTheFilesOfARefusedCommitWithoutAnAdmission() {
    decideGroup(CONFLICT);
    announced.recordDecision(append, CONFLICT, sameRound);

    assertThat(takeAnnouncements())
        .containsExactly(FileAnnouncement.newBuilder().setFiles(FILES.toBytes()).build());
  }

  private List<FileAnnouncement> takeAnnouncements() {
    CommitResponse response = announced.addAnnouncements(ACCEPTANCE.response());
    return response.getAnnouncementsList();
  }

  private void decideGroup(Decision decision, Long... admittedAttempts) {
    CommitRequest.Builder request =
        append.request.toBuilder().addReadPredicates(PredicateCodec.encodePredicate(groupReads));
    request.getSequencingBuilder().addAllAdmittedAttempts(List.of(admittedAttempts));
    announced.recordDecision(loadCommit(request.build()), decision, sameRound);
  }

  private static PendingCommit createAppend() {
    CommitRequest.Builder request = CommitRequest.newBuilder();
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .setRequestId(REQUEST_ID)
        .getDataBuilder()
        .setAdded(FileSets.createInline(FILES));
    return loadCommit(request.build());
  }

  private static PendingCommit loadCommit(CommitRequest request) {
    PendingCommit pending = new PendingCommit(request, RequestContext.NONE);
    ChangedFiles files = new ChangedFiles(List.of(FILES), List.of());
    pending.loaded =
        new LoadedCommit(
            request.getRecord(),
            new VerifiedLists(
                new LoadedSet(FILES, List.of(), List.of()),
                LoadedSet.EMPTY,
                new Additions(request.getRecord().getEntry().getData(), files),
                0,
                List.of()),
            new ReadSet(request, files),
            new RemovalMatches(files),
            RowIdAssignment.NONE,
            Set.of(),
            /* needsVersion2= */ false,
            null);
    return pending;
  }
}
