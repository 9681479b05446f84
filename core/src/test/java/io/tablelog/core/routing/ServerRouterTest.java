package io.tablelog.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** All times are virtual. Server ids equal their ranks. */
class ServerRouterTest {
  private static final String TABLE = "tags";
  private static final CommitRequest COMMIT = CommitRequest.newBuilder().setTable(TABLE).build();
  private static final ReadRequest READ = ReadRequest.newBuilder().setTable(TABLE).build();
  private static final int DIRECT_ID = 99;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<String> addresses =
      ServerRanking.rankServers(TABLE, List.of("a:1", "b:1", "c:1"));
  private final List<FakeServer> servers =
      IntStream.range(0, 3).mapToObj(rank -> new FakeServer(scheduler, rank)).toList();
  private final FakeServer direct = new FakeServer(scheduler, DIRECT_ID);
  private final ServerRouter router = createRouter(Duration.ZERO);
  private final TableService service = createService();

  @BeforeEach
  void commitOnce() {
    assertThat(commitWithin(100)).isEqualTo(0);
    servers.get(0).commits.clear();
  }

  @Test
  void keepsOtherRanksWhenAMemberLeaves() {
    List<String> members = List.of("a:1", "b:1", "c:1", "d:1");
    Set<String> committers = new HashSet<>();
    for (int index = 0; index < 100; index++) {
      List<String> ranks = new ArrayList<>(ServerRanking.rankServers("table" + index, members));
      committers.add(ranks.get(0));
      ranks.remove("a:1");
      assertThat(ServerRanking.rankServers("table" + index, List.of("d:1", "c:1", "b:1")))
          .isEqualTo(ranks);
    }
    assertThat(committers).hasSameElementsAs(members);
  }

  @Test
  void resendsOnlyTheCallsThatARestartedServerHasLost() {
    FakeServer server = servers.get(0);
    server.latency = Duration.ofHours(1);
    CompletableFuture<CommitResponse> lost = service.submitCommit(COMMIT);
    scheduler.runFor(Duration.ofMillis(10));
    server.startNanos = Optional.of(scheduler.getNanoTime());
    server.latency = Duration.ofMillis(200);
    CompletableFuture<CommitResponse> received = service.submitCommit(COMMIT);

    assertThat(awaitResult(lost, 400).getAccepted().getVersion()).isZero();
    assertThat(received).isCompleted();
    assertThat(server.commits).hasSize(3);
  }

  @Test
  void extendsTheSilenceTimeoutAfterARestartThatOnlyTheUptimeShows() {
    FakeServer server = servers.get(0);
    scheduler.runFor(Duration.ofMillis(10));
    server.startNanos = Optional.of(scheduler.getNanoTime());
    server.latency = Duration.ofMillis(150);
    assertThat(commitWithin(200)).isZero();

    server.latency = Duration.ofMillis(400);
    server.pingLatency = Duration.ofMillis(400);

    assertThat(commitWithin(450)).isZero();
    assertThat(servers.get(1).commits).isEmpty();
  }

  @Test
  void findsARestartedServerAlthoughItsCrashHasLostAPing() {
    servers.subList(1, 3).forEach(other -> other.failureCode = Code.SERVER_UNAVAILABLE);
    FakeServer server = servers.get(0);
    server.paused = true;
    CompletableFuture<CommitResponse> lost = service.submitCommit(COMMIT);
    scheduler.runFor(Duration.ofMillis(300));
    server.paused = false;
    server.startNanos = Optional.of(scheduler.getNanoTime());

    assertThat(awaitResult(lost, 600).getAccepted().getVersion()).isZero();
  }

  @Test
  void ignoresTheTimeoutOfAPingOnceALaterOneIsAnswered() {
    FakeServer server = servers.get(0);
    server.paused = true;
    assertThat(commitWithin(450)).isEqualTo(1);
    server.paused = false;
    scheduler.runFor(Duration.ofSeconds(1));
    int pingCount = server.pingCount;

    assertThat(server.lostPings).isNotEmpty();
    server.lostPings.forEach(
        ping -> ping.completeExceptionally(new ServiceException(Code.SERVER_UNAVAILABLE, "late")));
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(server.pingCount).isEqualTo(pingCount);
  }

  @Test
  void returnsToAServerWhoseHandshakeOutlastsTheFirstPingTimeout() {
    FakeServer server = servers.get(0);
    server.failureCode = Code.SERVER_UNAVAILABLE;
    assertThat(commitWithin(65)).isEqualTo(1);
    server.failureCode = null;
    server.pingLatency = Duration.ofSeconds(5);
    scheduler.runFor(Duration.ofSeconds(20));
    servers.subList(1, 3).forEach(other -> other.failureCode = Code.SERVER_UNAVAILABLE);

    assertThat(commitWithin(200)).isZero();
  }

  @Test
  void failsOverAtOnceAfterAConnectionError() {
    servers.get(0).failureCode = Code.SERVER_UNAVAILABLE;
    assertThat(commitWithin(65)).isEqualTo(1);
    assertThat(servers.get(1).commits.get(0).getUnreachableServersList())
        .containsExactly(addresses.get(0));
  }

  @Test
  void failsOverFromAPausedServerAfterTheSilenceTimeout() {
    servers.get(0).paused = true;
    assertThat(commitWithin(450)).isEqualTo(1);
    assertThat(commitWithin(65)).isEqualTo(1);
    assertThat(servers.get(0).commits).hasSize(1);
  }

  @Test
  void staysOnASlowServerThatAnswersPings() {
    servers.get(0).latency = Duration.ofSeconds(5);
    servers.get(1).redirectTo(addresses.get(0));
    assertThat(commitWithin(5100)).isEqualTo(0);
    assertThat(servers.get(0).commits).hasSize(1);
    assertThat(servers.get(1).commits)
        .hasSize(3)
        .allSatisfy(
            check -> assertThat(check.getSlowServersList()).containsExactly(addresses.get(0)));
    assertThat(servers.get(2).commits).isEmpty();
  }

  @Test
  void asksNoOtherServerWhileTheCommitterCompletesOtherCommits() {
    servers.get(0).latency = Duration.ofSeconds(5);
    CompletableFuture<CommitResponse> delayed = service.submitCommit(COMMIT);
    servers.get(0).latency = Duration.ofMillis(60);
    while (!delayed.isDone()) {
      assertThat(commitWithin(200)).isEqualTo(0);
    }
    assertThat(servers.get(1).commits).isEmpty();
  }

  @Test
  void movesOnlyTheStalledTableWhileTheCommitterCompletesCommitsOfAnother() {
    CommitRequest otherCommit =
        IntStream.range(0, 100)
            .mapToObj(index -> "table" + index)
            .filter(table -> ServerRanking.rankServers(table, addresses).equals(addresses))
            .map(table -> COMMIT.toBuilder().setTable(table).build())
            .findFirst()
            .orElseThrow();
    servers.get(0).latency = Duration.ofSeconds(5);
    CompletableFuture<CommitResponse> delayed = service.submitCommit(COMMIT);
    servers.get(0).latency = Duration.ofMillis(60);
    for (int elapsedMs = 200; elapsedMs <= 5000; elapsedMs += 200) {
      assertThat(awaitResult(service.submitCommit(otherCommit), 200))
          .isEqualTo(servers.get(0).createAcceptance());
      assertThat(servers.get(1).commits).hasSize(elapsedMs < 1500 ? 0 : 1);
      assertThat(delayed.isDone()).isEqualTo(elapsedMs > 1500);
    }
  }

  @Test
  void waitsForTheSecondServerWhenTheFirstRedirectsToIt() {
    servers.get(0).latency = Duration.ofMillis(600);
    servers.get(0).redirectTo(addresses.get(1));
    servers.get(1).latency = Duration.ofMillis(300);
    assertThat(commitWithin(850)).isEqualTo(1);
    assertThat(servers).extracting(server -> server.commits.size()).containsExactly(1, 1, 0);
  }

  @Test
  void suspectsNoServerAfterAPauseOfTheClient() {
    servers.get(0).latency = Duration.ofMillis(200);
    CompletableFuture<CommitResponse> response = createService().submitCommit(COMMIT);
    scheduler.pauseFor(Duration.ofSeconds(1));
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(response).isCompletedWithValue(servers.get(0).createAcceptance());
    assertThat(servers.get(1).commits).isEmpty();
  }

  @Test
  void leavesAServerThatIsCutOffFromStorage() {
    servers.get(0).latency = Duration.ofHours(1);
    assertThat(commitWithin(600)).isEqualTo(1);
    assertThat(commitWithin(65)).isEqualTo(1);
    assertThat(List.of(readWithin(createService(), 65), readWithin(createService(), 65)))
        .containsOnly(1L, 2L);
  }

  @Test
  void remembersTheCommitterThatARedirectNames() {
    servers.get(0).redirectTo(addresses.get(2));
    assertThat(commitWithin(125)).isEqualTo(2);
    assertThat(commitWithin(65)).isEqualTo(2);
  }

  @Test
  void ignoresARedirectToANonMember() {
    servers.get(0).redirectTo("unknown:1");
    assertThat(commitWithin(125)).isEqualTo(0);
  }

  @Test
  void endsARedirectCycle() {
    servers.get(0).redirectTo(addresses.get(1));
    servers.get(1).redirectTo(addresses.get(0));
    assertThat(commitWithin(200)).isEqualTo(0);
  }

  @Test
  void commitsDirectlyUntilAServerReturns() {
    servers.forEach(server -> server.failureCode = Code.SERVER_UNAVAILABLE);
    assertThat(commitWithin(200)).isEqualTo(DIRECT_ID);
    servers.forEach(server -> server.failureCode = null);
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(commitWithin(200)).isEqualTo(0);
    assertThat(commitWithin(65)).isEqualTo(0);
  }

  @Test
  void waitsForSilentServersBeforeItCommitsDirectly() {
    servers.forEach(server -> server.paused = true);
    CompletableFuture<CommitResponse> response = service.submitCommit(COMMIT);
    scheduler.runFor(Duration.ofSeconds(3));
    assertThat(direct.commits).isEmpty();
    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(direct.commits).hasSize(1);
    assertThat(response).isCompleted();
  }

  @Test
  void sendsToTheLastHeardServerWhileAllAreSilent() {
    servers.get(0).paused = true;
    assertThat(commitWithin(450)).isEqualTo(1);
    servers.forEach(server -> server.paused = true);
    CompletableFuture<CommitResponse> stalled = service.submitCommit(COMMIT);
    scheduler.runFor(Duration.ofMillis(2900));
    assertThat(stalled).isNotDone();
    servers.get(1).paused = false;
    assertThat(commitWithin(65)).isEqualTo(1);
  }

  @Test
  void movesAStarvedDirectCommitToARecoveredServer() {
    servers.forEach(server -> server.failureCode = Code.SERVER_UNAVAILABLE);
    direct.paused = true;
    scheduler.scheduleTask(Duration.ofSeconds(3), () -> servers.get(1).failureCode = null);
    assertThat(commitWithin(6000)).isEqualTo(1);
  }

  @Test
  void boundsTheRequestRateDuringAStorageOutage() {
    servers.forEach(server -> server.failureCode = Code.STORAGE_UNAVAILABLE);
    CompletableFuture<CommitResponse> response = service.submitCommit(COMMIT);
    scheduler.runFor(Duration.ofSeconds(31));
    assertThatThrownBy(() -> response.getNow(null))
        .hasMessageContaining("request timeout")
        .hasMessageContaining("STORAGE_UNAVAILABLE");
    assertThat(servers.get(0).commits.size()).isBetween(10, 36);
    assertThat(servers.get(1).commits.size() + servers.get(2).commits.size())
        .as("the copies, of which each pass sends one")
        .isLessThanOrEqualTo(servers.get(0).commits.size());
    assertThat(direct.commits).isEmpty();
  }

  @Test
  void copiesFewRequestsToASecondServerThatAlsoHasNoStorage() {
    servers.forEach(server -> server.failureCode = Code.STORAGE_UNAVAILABLE);
    List<CompletableFuture<CommitResponse>> responses =
        Stream.generate(() -> service.submitCommit(COMMIT)).limit(100).toList();
    scheduler.runFor(Duration.ofSeconds(1));
    servers.get(1).commits.clear();
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(servers.get(1).commits.size()).isBetween(1, 21);
    servers.get(1).failureCode = null;
    scheduler.runFor(Duration.ofSeconds(4));
    assertThat(responses).allMatch(response -> response.isDone() && response.join().hasAccepted());
  }

  @Test
  void keepsCommitsOnAnOverloadedServerAndSpillsReads() {
    servers.get(0).failureCode = Code.OVERLOADED;
    servers.get(1).failureCode = Code.OVERLOADED;
    assertThat(List.of(readWithin(createService(), 70), readWithin(createService(), 70)))
        .containsOnly(2L);
    scheduler.scheduleTask(Duration.ofMillis(500), () -> servers.get(0).failureCode = null);
    assertThat(commitWithin(2000)).isEqualTo(0);
    assertThat(servers.get(1).commits).isEmpty();
  }

  @Test
  void spreadsHandlesOverTheReadServersAndKeepsEachOnOne() {
    for (int handle = 0; handle < 10; handle++) {
      TableService reader = createService();
      assertThat(readWithin(reader, 65)).isEqualTo(readWithin(reader, 65));
    }
    assertThat(servers).extracting(server -> server.readCount).containsExactly(0, 10, 10);
  }

  @Test
  void warmsARestartedServerBeforeReadsReturnToIt() {
    TableService reader = restartServerOfReader();
    servers.get(1).readCount = 0;
    assertThat(readWithin(reader, 65)).isEqualTo(2);
    assertThat(readWithin(reader, 5000)).isEqualTo(2);
    assertThat(servers.get(1).readCount).isEqualTo(1);
    assertThat(readWithin(reader, 65)).isEqualTo(1);
  }

  @Test
  void keepsReadsOffARestartedServerWhileItIsMuchSlower() {
    TableService reader = restartServerOfReader();
    servers.get(1).latency = Duration.ofSeconds(20);
    for (int second = 0; second < 15; second++) {
      assertThat(readWithin(reader, 1000)).isEqualTo(2);
    }
    servers.get(1).latency = Duration.ofMillis(60);
    scheduler.runFor(Duration.ofSeconds(25));
    assertThat(readWithin(reader, 65)).isEqualTo(1);
  }

  @Test
  void keepsReadsOffARestartedServerThroughAnOutageOfStorage() {
    TableService reader = restartServerOfReader();
    assertThat(readWithin(reader, 65)).isEqualTo(2);
    servers.forEach(server -> server.failureCode = Code.STORAGE_UNAVAILABLE);
    for (int second = 0; second < 60; second++) {
      assertThatThrownBy(() -> readWithin(reader, 1000))
          .hasMessageContaining("STORAGE_UNAVAILABLE");
    }
    servers.forEach(server -> server.failureCode = null);
    assertThat(readWithin(reader, 5000)).isEqualTo(2);
    assertThat(readWithin(reader, 65)).isEqualTo(1);
  }

  @Test
  void endsTheRecoveryOfAServerThatKeepsRefusingCopies() {
    TableService reader = restartServerOfReader();
    servers.get(1).failureCode = Code.OVERLOADED;
    for (int second = 0;
        second < ServerMonitor.Health.RECOVERING.period.toSeconds() + 10;
        second++) {
      assertThat(readWithin(reader, 1000)).isEqualTo(2);
    }
    servers.get(1).failureCode = null;
    assertThat(readWithin(reader, 65)).isEqualTo(1);
  }

  @Test
  void waitsForAReservationBeyondTheRequestTimeout() {
    servers.get(0).responder =
        request -> CommitResponse.newBuilder().setRetryAfterMs(60_000).build();
    scheduler.scheduleTask(
        Duration.ofSeconds(40),
        () -> servers.get(0).responder = request -> servers.get(0).createAcceptance());
    assertThat(commitWithin(41_000)).isEqualTo(0);
  }

  @Test
  void doesNotRepeatAnInvalidRequest() {
    servers.get(0).failureCode = Code.INVALID_REQUEST;
    assertThatThrownBy(() -> commitWithin(1000)).hasMessageContaining("INVALID_REQUEST");
    assertThat(servers).extracting(server -> server.commits.size()).containsExactly(1, 0, 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"STORAGE_UNAVAILABLE", "INTERNAL"})
  void passesOverAServerThatFailsByItself(Code code) {
    servers.get(0).failureCode = code;
    servers.get(1).redirectTo(addresses.get(0));

    assertThat(commitWithin(65)).isEqualTo(1);
  }

  @Test
  void failsAtOnceIfTwoServersReportAnInternalError() {
    servers.forEach(server -> server.failureCode = Code.INTERNAL);

    assertThatThrownBy(() -> commitWithin(5)).hasMessageContaining("INTERNAL");
    assertThat(servers).extracting(server -> server.commits.size()).containsExactly(1, 1, 0);
  }

  @Test
  void sendsTheRemainingTimeoutAndCancelsTheAttemptThatLost() {
    servers.get(0).paused = true;

    assertThat(commitWithin(450)).isEqualTo(1);

    assertThat(servers.get(0).lastContext.isCancelled()).isTrue();
    assertThat(servers.get(1).lastContext.findTimeout()).contains(Duration.ofMillis(29_550));
  }

  @Test
  void cancelsAllAttemptsAtTheDeadline() {
    servers.forEach(server -> server.latency = Duration.ofHours(1));

    assertThatThrownBy(() -> readWithin(service, 30_000))
        .hasMessageContaining("timeout of 30000 ms");

    assertThat(servers.subList(1, 3)).allMatch(server -> server.lastContext.isCancelled());
  }

  @Test
  void allowsALongerSilenceWhileCommitsWaitForTheWindow() {
    servers.get(0).window = 10;
    servers.get(1).redirectTo(addresses.get(0));
    assertThat(commitWithin(65)).isEqualTo(0);
    var unused = Stream.generate(() -> service.submitCommit(COMMIT)).limit(1000).toList();
    scheduler.runFor(Duration.ofMillis(100));
    servers.get(0).paused = true;

    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(servers.get(1).commits).allMatch(copy -> copy.getSilentServersCount() == 0);

    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(servers.get(1).commits).anyMatch(copy -> copy.getSilentServersCount() == 1);
  }

  @Test
  void keepsABacklogBeyondTheAdvertisedWindowInTheClientButNotARenewal() {
    servers.get(0).window = 10;
    assertThat(commitWithin(65)).isEqualTo(0);
    servers.get(0).commits.clear();

    List<CompletableFuture<CommitResponse>> backlog =
        Stream.generate(() -> service.submitCommit(COMMIT)).limit(1000).toList();
    assertThat(servers.get(0).commits).hasSize(10);
    CommitRequest.Builder renewal = COMMIT.toBuilder();
    renewal.getRecordBuilder().getRenewLeaseBuilder().setLeaseId(1);
    assertThat(awaitResult(service.submitCommit(renewal.build()), 65).hasAccepted()).isTrue();

    scheduler.runFor(Duration.ofSeconds(6));
    assertThat(backlog).allMatch(CompletableFuture::isDone);
    assertThat(servers).extracting(server -> server.commits.size()).containsExactly(1001, 0, 0);
  }

  @Test
  void failsEachWaitingRequestAtItsOwnTimeoutWithoutSendingIt() {
    servers.get(0).window = 1;
    assertThat(commitWithin(65)).isEqualTo(0);
    servers.get(0).commits.clear();
    List<CompletableFuture<CommitResponse>> backlog =
        Stream.generate(() -> service.submitCommit(COMMIT)).limit(100).toList();
    TableService shortTimeout = router.createService(scheduler, Duration.ofSeconds(2), () -> "");

    CompletableFuture<CommitResponse> first = shortTimeout.submitCommit(COMMIT);
    scheduler.runFor(Duration.ofSeconds(1));
    CompletableFuture<CommitResponse> second = shortTimeout.submitCommit(COMMIT);

    assertThatThrownBy(() -> awaitResult(first, 1000)).hasMessageContaining("timeout of 2000 ms");
    assertThat(second).isNotDone();
    assertThatThrownBy(() -> awaitResult(second, 1000)).hasMessageContaining("timeout of 2000 ms");
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(servers.get(0).commits).hasSameSizeAs(backlog);
  }

  @Test
  void keepsTheReadBacklogOfOneServerFromTheOthers() {
    servers.forEach(server -> server.window = 1);
    TableService busyReader = createService();
    long busyServerId = readWithin(busyReader, 65);

    List<CompletableFuture<ReadResponse>> backlog =
        Stream.generate(() -> busyReader.readSnapshot(READ)).limit(100).toList();

    assertThat(readWithin(createService(), 65)).isNotEqualTo(busyServerId);
    assertThat(backlog).filteredOn(CompletableFuture::isDone).hasSize(1);
  }

  @Test
  void cancelsADirectCommitWhenAServerReturns() {
    servers.forEach(server -> server.failureCode = Code.SERVER_UNAVAILABLE);
    direct.paused = true;
    scheduler.scheduleTask(Duration.ofSeconds(7), () -> servers.get(0).failureCode = null);

    assertThat(commitWithin(7700)).isEqualTo(0);

    assertThat(direct.lastContext.isCancelled()).isTrue();
  }

  @Test
  void reportsNoRestartedServerAsUnreachableAfterAnIdlePeriod() {
    servers.forEach(server -> server.failureCode = Code.SERVER_UNAVAILABLE);
    assertThat(commitWithin(200)).isEqualTo(DIRECT_ID);
    scheduler.runFor(Duration.ofSeconds(7));
    servers.forEach(server -> server.failureCode = null);
    scheduler.runFor(Duration.ofSeconds(3));

    assertThat(commitWithin(65)).isEqualTo(0);

    assertThat(Iterables.getLast(servers.get(0).commits).getUnreachableServersList()).isEmpty();
  }

  @Test
  void stopsProbingALostServerWhenIdle() {
    servers.get(0).failureCode = Code.SERVER_UNAVAILABLE;
    assertThat(commitWithin(65)).isEqualTo(1);

    scheduler.runFor(Duration.ofMinutes(2));

    assertThat(scheduler.countTasks()).isZero();
  }

  @Test
  void fallsBackAtOnceForARenewalAfterADelayForOtherRequestsAndLastForWideScans() {
    Duration delay = RoutingSettings.DEFAULT.fallbackDelay();
    TableService delaying =
        createRouter(delay).createService(scheduler, Duration.ofSeconds(30), () -> "");
    assertThat(awaitResult(delaying.submitCommit(COMMIT), 100).hasAccepted()).isTrue();
    servers.forEach(server -> server.failureCode = Code.SERVER_UNAVAILABLE);
    CommitRequest.Builder renewal = COMMIT.toBuilder();
    renewal.getRecordBuilder().getRenewLeaseBuilder().setLeaseId(1);

    CompletableFuture<Void> all =
        CompletableFuture.allOf(
            delaying.readSnapshot(READ),
            delaying.submitCommit(COMMIT),
            delaying.submitCommit(renewal.build()));
    scheduler.runFor(delay);
    assertThat(direct.readCount).isZero();
    assertThat(direct.commits).containsExactly(renewal.build());

    scheduler.runFor(Duration.ofMillis(200));
    assertThat(all).isCompleted();
    assertThatThrownBy(direct.lastContext::checkWideScan).hasMessageContaining("file index");

    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(readWithin(delaying, 200)).isEqualTo(DIRECT_ID);
    direct.lastContext.checkWideScan();
  }

  @Test
  void waitsForASilentCommitterThatStillWritesTheLogAndThenToleratesLongerSilence() {
    servers.get(0).latency = Duration.ofMillis(450);
    servers.get(0).pingLatency = Duration.ofMillis(320);
    servers.get(1).redirectTo(addresses.get(0));

    assertThat(commitWithin(600)).isEqualTo(0);
    assertThat(servers.get(1).commits).hasSize(2);

    servers.get(1).commits.clear();
    assertThat(commitWithin(600)).isEqualTo(0);
    assertThat(servers.get(1).commits).allMatch(copy -> copy.getUnreachableServersCount() == 0);
  }

  @Test
  void staysOnACommitterWhosePingsTakeOverTwiceTheSilenceTimeout() {
    servers.get(0).latency = Duration.ofMillis(550);
    servers.get(0).pingLatency = Duration.ofMillis(450);
    servers.get(1).redirectTo(addresses.get(0));

    // Each false alarm doubles the silence timeout, and such pings need two.
    assertThat(commitWithin(600)).isEqualTo(0);
    assertThat(commitWithin(600)).isEqualTo(0);

    servers.get(1).commits.clear();
    assertThat(commitWithin(600)).isEqualTo(0);
    assertThat(servers.get(1).commits).allMatch(copy -> copy.getUnreachableServersCount() == 0);
  }

  @Test
  void leavesACommitterFromWhichOnlyThisClientIsCutOff() {
    servers.get(0).paused = true;
    servers.get(1).redirectTo(addresses.get(0));

    assertThat(commitWithin(1500)).isEqualTo(1);
    assertThat(commitWithin(65)).isEqualTo(1);
  }

  @Test
  void givesTheFirstRankAllCommitsAndNoReadsAfterAllServersRestart() {
    servers.forEach(server -> server.failureCode = Code.SERVER_UNAVAILABLE);
    servers.forEach(server -> server.latency = Duration.ofMillis(1800));
    direct.paused = true;
    scheduler.scheduleTask(Duration.ofSeconds(5), () -> servers.get(2).failureCode = null);
    scheduler.scheduleTask(
        Duration.ofSeconds(6), () -> servers.forEach(server -> server.failureCode = null));

    assertThat(commitWithin(8500)).isEqualTo(0);
    assertThat(servers.get(2).lastContext.isCancelled()).isTrue();

    assertThat(List.of(readWithin(createService(), 1900), readWithin(createService(), 1900)))
        .containsOnly(1L, 2L);
    servers.subList(1, 3).forEach(server -> server.failureCode = Code.OVERLOADED);
    CompletableFuture<ReadResponse> spilled = service.readSnapshot(READ);
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(servers.get(0).readCount).isZero();
    assertThat(awaitResult(spilled, 10_000).getVersion()).isEqualTo(0);
  }

  @Test
  void sendsNothingWhileIdle() {
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(scheduler.countTasks()).isZero();
    assertThat(servers).extracting(server -> server.pingCount).containsExactly(1, 1, 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"PERMISSION_DENIED", "INVALID_REQUEST"})
  void reportsARejectionAsInconclusiveAfterAnUnansweredCopy(Code rejection) {
    servers.forEach(server -> server.failureCode = rejection);
    servers.get(0).paused = true;

    assertThat(awaitFailureCode(service.submitCommit(createEntryCommit())))
        .isEqualTo(Code.INTERNAL);
  }

  @ParameterizedTest
  @EnumSource(names = {"PERMISSION_DENIED", "INVALID_REQUEST"})
  void remembersTheCopiesOfEarlierPassesButNotOfOtherCalls(Code rejection) {
    servers.forEach(server -> server.failureCode = Code.STORAGE_UNAVAILABLE);
    CompletableFuture<CommitResponse> commit = service.submitCommit(createEntryCommit());
    scheduler.runFor(Duration.ofSeconds(1));
    servers.forEach(server -> server.failureCode = rejection);

    assertThat(awaitFailureCode(commit)).isEqualTo(Code.INTERNAL);
    assertThat(awaitFailureCode(service.submitCommit(createEntryCommit()))).isEqualTo(rejection);
  }

  @Test
  void waitsForTheCommitterWhenAStandbyDeniesACopy() {
    servers.get(0).latency = Duration.ofSeconds(2);
    servers.get(1).failureCode = Code.PERMISSION_DENIED;

    assertThat(awaitResult(service.submitCommit(createEntryCommit()), 2100).hasAccepted()).isTrue();
  }

  @Test
  void reachesTheOnlyServerThatHasStorage() {
    servers.subList(0, 2).forEach(server -> server.failureCode = Code.STORAGE_UNAVAILABLE);
    assertThat(commitWithin(200)).isEqualTo(2);

    servers.get(0).failureCode = null;
    servers.get(2).failureCode = Code.STORAGE_UNAVAILABLE;
    assertThat(readWithin(service, 200)).isEqualTo(0);
  }

  private static CommitRequest createEntryCommit() {
    CommitRequest.Builder request = COMMIT.toBuilder();
    request.getRecordBuilder().getEntryBuilder().setOperation("append");
    return request.build();
  }

  private Code awaitFailureCode(CompletableFuture<?> call) {
    return awaitResult(
        call.handle((response, failure) -> ((ServiceException) failure).getCode()), 5000);
  }

  private ServerRouter createRouter(Duration fallbackDelay) {
    RoutingSettings defaults = RoutingSettings.DEFAULT;
    return new ServerRouter(
        scheduler,
        IntStream.range(0, 3).boxed().collect(Collectors.toMap(addresses::get, servers::get)),
        direct,
        new RoutingSettings(defaults.readServerCount(), defaults.silenceTimeout(), fallbackDelay));
  }

  private TableService createService() {
    return router.createService(scheduler, Duration.ofSeconds(30), () -> "");
  }

  private long commitWithin(long milliseconds) {
    return awaitResult(service.submitCommit(COMMIT), milliseconds).getAccepted().getVersion();
  }

  private long readWithin(TableService reader, long milliseconds) {
    return awaitResult(reader.readSnapshot(READ), milliseconds).getVersion();
  }

  private <T> T awaitResult(CompletableFuture<T> future, long milliseconds) {
    scheduler.runFor(Duration.ofMillis(milliseconds));
    assertThat(future).isDone();
    return future.join();
  }

  /** Returns a handle whose reads moved from server 1 to server 2 while server 1 restarted. */
  private TableService restartServerOfReader() {
    TableService reader =
        Stream.generate(() -> router.createService(scheduler, Duration.ofSeconds(1), () -> ""))
            .limit(servers.size())
            .filter(candidate -> readWithin(candidate, 65) == 1)
            .findFirst()
            .orElseThrow();
    servers.get(1).failureCode = Code.SERVER_UNAVAILABLE;
    assertThat(readWithin(reader, 1000)).isEqualTo(2);
    servers.get(1).failureCode = null;
    return reader;
  }
}
