package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.routing.ServerRanking;
import io.tablelog.verification.PeriodicWriters.Sample;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** The slowest append of 30 processes through each server fault, on virtual time. */
class FailoverLatencyTest {
  private static final int SEED_COUNT = 3;
  private static final Duration SECOND = Duration.ofSeconds(1);

  private Cluster cluster;
  private EventLoop loop;
  private List<String> ranks;
  private PeriodicWriters writers;
  private Sample sample;

  @BeforeEach
  void startWriters(RepetitionInfo repetition) {
    cluster = new Cluster(repetition.getCurrentRepetition());
    loop = cluster.loop;
    // The reference model's memory is quadratic in the number of appends.
    cluster.storage.creationListener = key -> {};
    cluster.checkpointObjectCount = 256;
    cluster.partByteCount = 2 << 20;
    cluster.resetsConnectionsOnCrash = true;
    ranks = ServerRanking.rankServers(Cluster.TABLE, List.of("a", "b", "c"));
    ranks.forEach(cluster::startServer);
    loop.awaitResult(
        cluster.startClient("creator", true).catalog().createTable(Cluster.TABLE, Row.DEFINITION));
    writers = new PeriodicWriters(cluster, "stream", 30, true);
    writers.startAppends(SECOND.dividedBy(2), SECOND);
    followLog();
    loop.advanceTime(SECOND.multipliedBy(3));
    sample = writers.startSample();
  }

  @RepeatedTest(SEED_COUNT)
  void leavesAKilledCommitter() {
    getServer(0).crashNode();

    assertThat(measureSlowestAppend()).isLessThan(SECOND);
  }

  @RepeatedTest(SEED_COUNT)
  void toleratesACommitterWhoseStorageIsSlower() {
    cluster.storage.extraLatency =
        request -> Duration.ofMillis(request.node().equals(getServer(0)) ? 65 : 0);

    assertThat(measureSlowestAppend()).isLessThan(SECOND);
  }

  @RepeatedTest(SEED_COUNT)
  void isNotDelayedByAThirdOfAllProcessesThatPauseAndReturnStale() {
    PeriodicWriters paused = new PeriodicWriters(cluster, "paused", 15, true);
    Sample pausedSample = paused.startSample();
    paused.startAppends(SECOND.dividedBy(2), SECOND);
    loop.advanceTime(SECOND.multipliedBy(2));
    List<Node> zone =
        Stream.concat(
                Stream.of(getServer(0)), paused.tables.stream().map(table -> table.client.node()))
            .toList();

    zone.forEach(Node::pauseNode);
    loop.advanceTime(SECOND.multipliedBy(10));
    zone.forEach(Node::resumeNode);
    loop.scheduleTask(SECOND.multipliedBy(3), paused::stopAppends);

    assertThat(measureSlowestAppend()).isLessThan(SECOND);
    assertThat(pausedSample.isFinished()).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void followsARollingRestart() {
    for (int rank = 0; rank < ranks.size(); rank++) {
      getServer(rank).crashNode();
      loop.advanceTime(SECOND.multipliedBy(3));
      cluster.startServer(ranks.get(rank));
      loop.advanceTime(SECOND.dividedBy(10));
    }

    assertThat(measureSlowestAppend()).isLessThan(SECOND);
  }

  @RepeatedTest(SEED_COUNT)
  void recoversWithinThreeSecondsOfARestartOfAllServers() {
    Duration downtime = SECOND.multipliedBy(5);
    cluster.servers.values().forEach(server -> server.node().crashNode());
    loop.advanceTime(downtime);
    for (int rank = ranks.size() - 1; rank >= 0; rank--) {
      cluster.startServer(ranks.get(rank));
      loop.advanceTime(SECOND.dividedBy(2));
    }

    assertThat(measureSlowestAppend()).isLessThan(downtime.plusSeconds(3));
  }

  private Node getServer(int rank) {
    return cluster.servers.get(ranks.get(rank)).node();
  }

  /** As on real servers, the committer makes the first other live server follow its log. */
  private void followLog() {
    List<Cluster.Server> live =
        ranks.stream()
            .map(cluster.servers::get)
            .filter(server -> !server.node().isCrashed())
            .toList();
    for (Cluster.Server server : live) {
      if (server.engines().getEngine(Cluster.TABLE).findState().stream()
          .anyMatch(state -> state.position().writerAddress().equals(server.node().name))) {
        live.stream()
            .filter(other -> !other.equals(server))
            .findFirst()
            .ifPresent(
                standby ->
                    server
                        .node()
                        .execute(
                            () ->
                                standby
                                    .node()
                                    .execute(
                                        () -> {
                                          var unused =
                                              standby
                                                  .engines()
                                                  .getEngine(Cluster.TABLE)
                                                  .prepareTakeover();
                                        })));
      }
    }
    loop.scheduleTask(SECOND.dividedBy(4), this::followLog);
  }

  private Duration measureSlowestAppend() {
    loop.advanceTime(SECOND.multipliedBy(5));
    writers.stopAppends();
    loop.runUntil(sample::isFinished, Duration.ofMinutes(1));
    assertThat(sample.isFinished()).isTrue();
    return sample.getPercentile(100);
  }
}
