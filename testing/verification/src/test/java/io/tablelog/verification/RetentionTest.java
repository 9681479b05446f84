package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.cleanup.ErasureBacklog;
import io.tablelog.core.cleanup.ErasureQueries;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.SchemaChange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A retention that somebody chose outlasts defaults, drops and the upgrade. */
class RetentionTest extends ScenarioTest {
  private static final Duration MONTH = Duration.ofDays(30);

  @Test
  void keepsThePropertyOfADroppedTable() {
    DataFile file = dropTableWithProperty();

    assertFailure(startClient().runCleanup(NO_RETENTION), IllegalArgumentException.class);
    assertDeletedAfterAMonth(file, CleanupOptions.DEFAULT.withDefaultRetention(Duration.ZERO));
    createTable();
  }

  @Test
  void keepsThePropertyOfAnEarlierIncarnation() {
    DataFile file = dropTableWithProperty();
    createTable();
    loop.awaitResult(startClient().catalog().dropTable(Cluster.TABLE));
    createTable();

    assertDeletedAfterAMonth(file, NO_RETENTION);
  }

  @Test
  void usesTheRetentionOfAServerAsTheDefault() {
    DataFile file = appendAndClose("a");
    deleteRows("a");
    runCleanup(CleanupOptions.DEFAULT.withDefaultRetention(MONTH));

    assertDeletedAfterAMonth(file, CleanupOptions.DEFAULT);
  }

  @Test
  void keepsTheLongestOfConcurrentChoicesAcrossTheUpgrade() {
    DataFile file = appendAndClose("a");
    deleteRows("a");
    loop.awaitResult(
        Futures.collectResults(
            Stream.of(10, 30, 20)
                .map(days -> CleanupOptions.DEFAULT.withRetention(Duration.ofDays(days)))
                .map(options -> startClient().runCleanup(options))
                .toList()));
    loop.awaitResult(openTable().table.upgradeFormat());

    assertDeletedAfterAMonth(file, CleanupOptions.DEFAULT);
  }

  @Test
  void letsAnExplicitRetentionOverrideTheStoredOne() {
    DataFile file = appendAndClose("a");
    deleteRows("a");
    runCleanup(CleanupOptions.DEFAULT.withRetention(MONTH));

    runCleanup(NO_RETENTION);
    assertThat(hasObject(file)).isFalse();
  }

  @Test
  void storesNothingInADryRun() {
    List<String> keys = storage.listKeys(StoredTable.PREFIX);
    runCleanup(CleanupOptions.DEFAULT.withRetention(MONTH).withDryRun(true));
    assertThat(storage.listKeys(StoredTable.PREFIX)).isEqualTo(keys);
  }

  @Test
  void keepsTheStoredRetentionOnAServerWithAShorterDefault() {
    DataFile file = appendAndClose("a");
    deleteRows("a");
    runCleanup(CleanupOptions.DEFAULT.withDefaultRetention(MONTH));

    assertDeletedAfterAMonth(
        file, CleanupOptions.DEFAULT.withDefaultRetention(Duration.ofSeconds(1)));
  }

  @Test
  void keepsTheStoredRetentionOfADroppedTableWhoseSuccessorHasAShorterOne() {
    DataFile file = appendAndClose("a");
    runCleanup(CleanupOptions.DEFAULT.withRetention(MONTH));
    loop.awaitResult(startClient().catalog().dropTable(Cluster.TABLE));
    createTable();
    setProperty("retention", "1s");

    assertDeletedAfterAMonth(file, CleanupOptions.DEFAULT);
  }

  @Test
  void erasesADroppedTableWhoseSuccessorHasALongerRetention() {
    loop.awaitResult(openTable().table.upgradeFormat());
    DataFile file = appendAndClose("a");
    setProperty("retention", "1s");
    setProperty("erasure-deadline", "5s");
    loop.awaitResult(startClient().catalog().dropTable(Cluster.TABLE));
    loop.awaitResult(startClient().catalog().createTable(Cluster.TABLE, Row.DEFINITION));
    DataFile successorFile = appendAndClose("b");
    long dropSequence = readBacklog().erasableSequence();
    deleteRows("b");

    loop.advanceTime(Duration.ofSeconds(5));
    runCleanup(CleanupOptions.DEFAULT);

    assertThat(hasObject(file)).isFalse();
    assertThat(hasObject(successorFile)).isTrue();
    assertThat(readBacklog().erasedSequence()).isGreaterThanOrEqualTo(dropSequence);
  }

  @Test
  void keepsAVersionWhoseRetentionIsRaisedDuringThePass() {
    setProperty("retention", "0s");
    DataFile file = appendAndClose("a");
    deleteRows("a");
    Cluster.Client cleaner = startClient();
    CompletableFuture<CleanupResult> pass = startPausedPass(cleaner, CleanupOptions.DEFAULT);

    setProperty("retention", "30d");
    cleaner.node().resumeNode();
    loop.awaitResult(pass);

    assertDeletedAfterAMonth(file, CleanupOptions.DEFAULT);
  }

  @Test
  void keepsAnExportedVersionWhoseRetentionIsRaisedDuringAPurge() {
    loop.awaitResult(openTable().table.upgradeFormat());
    setProperty("retention", "0s");
    DataFile file = appendAndClose("a");
    CommitRequest.Builder opening = CommitRequest.newBuilder().setTable(Cluster.TABLE);
    opening.getLeaseHolderBuilder().setKind(LeaseHolder.Kind.EXPORT);
    opening.getRecordBuilder().getOpenLeaseBuilder().setTimeoutMs(Duration.ofHours(1).toMillis());
    loop.awaitResult(startClient().service().submitCommit(opening.build()));
    deleteRows("a");
    Cluster.Client cleaner = startClient();
    CompletableFuture<CleanupResult> pass =
        startPausedPass(cleaner, CleanupOptions.DEFAULT.withErasesNow(true));

    setProperty("retention", "30d");
    cleaner.node().resumeNode();
    loop.awaitResult(pass);

    assertThat(hasObject(file)).isTrue();
    assertThat(loop.awaitResult(cleaner.getEngine().confirmHead()).getLeases().values())
        .anyMatch(lease -> lease.getHolder().getKind() == LeaseHolder.Kind.EXPORT);
    assertDeletedAfterAMonth(file, CleanupOptions.DEFAULT);
  }

  @Test
  void keepsAVersionWhoseStoredRetentionIsRaisedDuringThePass() {
    DataFile file = appendAndClose("a");
    deleteRows("a");
    loop.advanceTime(Duration.ofDays(8));
    Cluster.Client cleaner = startClient();
    CompletableFuture<CleanupResult> pass = startPausedPass(cleaner, CleanupOptions.DEFAULT);

    runCleanup(CleanupOptions.DEFAULT.withRetention(MONTH));
    cleaner.node().resumeNode();
    loop.awaitResult(pass);
    assertThat(hasObject(file)).isTrue();

    loop.advanceTime(MONTH);
    runCleanup(CleanupOptions.DEFAULT);
    assertThat(hasObject(file)).isFalse();
  }

  @Test
  void repeatsTheBarrierOfAServerThatCrashedAfterRaisingTheRetention() {
    DataFile file = appendAndClose("a");
    deleteRows("a");
    runCleanup(CleanupOptions.DEFAULT);
    loop.advanceTime(Duration.ofDays(8));
    Cluster.Client cleaner = startClient();
    CompletableFuture<CleanupResult> pass = startPausedPass(cleaner, CleanupOptions.DEFAULT);
    CleanupOptions options = CleanupOptions.DEFAULT.withDefaultRetention(MONTH);
    Cluster.Client crashed = startClient();
    var unused = startPausedPass(crashed, options);
    crashed.node().crashNode();

    runCleanup(options);
    cleaner.node().resumeNode();
    loop.awaitResult(pass);

    assertThat(hasObject(file)).isTrue();
  }

  @Test
  void keepsTheLongestOfServerRetentionsBelowTheDefault() {
    DataFile file = appendAndClose("a");
    deleteRows("a");
    loop.advanceTime(Duration.ofDays(2));
    CleanupOptions shorter = CleanupOptions.DEFAULT.withDefaultRetention(Duration.ofHours(1));
    Cluster.Client cleaner = startClient();
    CompletableFuture<CleanupResult> pass = startPausedPass(cleaner, shorter);

    runCleanup(CleanupOptions.DEFAULT.withDefaultRetention(Duration.ofDays(3)));
    cleaner.node().resumeNode();
    loop.awaitResult(pass);
    runCleanup(shorter);

    assertThat(hasObject(file)).isTrue();
    assertThat(
            loop.awaitResult(
                    ErasureQueries.readBacklog(cleaner.getEngine(), shorter, Optional.empty()))
                .retention())
        .isEqualTo(Duration.ofDays(3));
    loop.advanceTime(Duration.ofDays(2));
    runCleanup(shorter);
    assertThat(hasObject(file)).isFalse();
  }

  private CompletableFuture<CleanupResult> startPausedPass(
      Cluster.Client cleaner, CleanupOptions options) {
    CompletableFuture<CleanupResult> pass = cleaner.runCleanup(options);
    pauseAtRequest(
        cleaner.node(), SimulatedStorage.Request::createsLogObject, Delivery.LOST_REQUEST);
    return pass;
  }

  private ErasureBacklog readBacklog() {
    return loop.awaitResult(
        ErasureQueries.readBacklog(
            startClient().getEngine(), CleanupOptions.DEFAULT, Optional.empty()));
  }

  private void setProperty(String name, String value) {
    loop.awaitResult(openTable().table.alterTable(List.of(SchemaChange.setProperty(name, value))));
  }

  private DataFile dropTableWithProperty() {
    DataFile file = appendAndClose("a");
    loop.awaitResult(
        openTable().table.alterTable(List.of(SchemaChange.setProperty("retention", "30d"))));
    loop.awaitResult(startClient().catalog().dropTable(Cluster.TABLE));
    return file;
  }

  private void assertDeletedAfterAMonth(DataFile file, CleanupOptions options) {
    loop.advanceTime(MONTH.minusDays(1));
    runCleanup(options);
    assertThat(hasObject(file)).isTrue();

    loop.advanceTime(Duration.ofDays(2));
    runCleanup(options);
    assertThat(hasObject(file)).isFalse();
  }
}
