package io.tablelog.upgrade;

import static io.tablelog.upgrade.Release.FOURTH;
import static io.tablelog.upgrade.Release.NEW;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** This build continues and promotes the replicas that 0.2.0 has written. */
class ReplicaIT extends KeyedTableFixture {
  private String getReplicaOption() {
    return "--warehouse=" + directory.resolve("standby");
  }

  private void runBackup(Release release, String tableName) throws Exception {
    runCommand(release, DIRECT, "backup", tableName, directory.resolve("standby").toString());
  }

  @Test
  void continuesAndPromotesAReplica() throws Exception {
    runBackup(FOURTH, USERS);
    upsertRows(FOURTH, DIRECT, 4, "c,5,a,10");
    runBackup(NEW, USERS);
    upsertRows(NEW, DIRECT, 5, "d,4,,30");
    runBackup(FOURTH, USERS);
    upsertRows(FOURTH, DIRECT, 6, "c,6,a,10");
    runBackup(NEW, USERS);
    for (Release release : List.of(FOURTH, NEW)) {
      assertThat(runFailingCommand(release, "files", USERS, getReplicaOption()))
          .contains("replica");
    }

    runCommand(NEW, DIRECT, "promote", USERS, getReplicaOption());

    for (Release release : List.of(FOURTH, NEW)) {
      assertThat(startCommand(release, DIRECT, createUpsert(7, "c,7,a,10")).awaitFailure())
          .contains("has been promoted");
    }
    upsertIntoPromotedTable(NEW, 6, "c,6,a,10");
    upsertIntoPromotedTable(NEW, 7, "u,2,late,29", "u,3,late,29", "u,4,late,29", "u,5,b,20");
    upsertIntoPromotedTable(FOURTH, 8, "u,6,b,20");
    for (Release release : List.of(FOURTH, NEW)) {
      assertTableRows(release, DIRECT, USERS, "1:b:1 5:b:1 6:b:1", getReplicaOption());
      runCommand(release, DIRECT, "verify", USERS, getReplicaOption());
    }
    assertTableRows(NEW, DIRECT, USERS, "1:b:1 5:a:1 6:a:1");
  }

  @ParameterizedTest
  @EnumSource(names = {"FOURTH", "NEW"})
  void reservesTheNameOfARenamedReplica(Release firstPromoter) throws Exception {
    runCommand(FOURTH, DIRECT, "rename", USERS, "people");
    runBackup(FOURTH, "people");

    runCommand(firstPromoter, DIRECT, "promote", "people", "--force", getReplicaOption());
    runCommand(NEW, DIRECT, "promote", "people", "--force", getReplicaOption());

    for (Release release : List.of(FOURTH, NEW)) {
      assertThat(
              runFailingCommand(
                  release, "create", "people", "--schema=id bigint", getReplicaOption()))
          .contains("exists");
      assertTableRows(release, DIRECT, "people", INITIAL_ROWS, getReplicaOption());
    }
    runCommand(NEW, DIRECT, "verify", "people", getReplicaOption());
  }

  private void upsertIntoPromotedTable(Release release, int batchNumber, String... changes)
      throws Exception {
    List<String> command = createUpsert(batchNumber, changes);
    command.add(getReplicaOption());
    startCommand(release, DIRECT, command).awaitSuccess();
  }
}
