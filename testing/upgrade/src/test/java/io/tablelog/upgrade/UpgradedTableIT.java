package io.tablelog.upgrade;

import static io.tablelog.upgrade.ClientProgram.TABLE;
import static io.tablelog.upgrade.Release.NEW;
import static io.tablelog.upgrade.Release.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An old process that meets an upgraded table stops with an error, and changes nothing. */
class UpgradedTableIT extends UpgradeFixture {
  /** How an old client reaches the table. */
  enum Route {
    DIRECT,
    OLD_SERVER,
    NEW_SERVER
  }

  @ParameterizedTest
  @EnumSource(Route.class)
  void stopsOldReadersRewritersAndCleaners(Route route) throws Exception {
    List<String> servers = startServers(route);
    runCommand(OLD, servers, "append", TABLE, writeRows("1,a", "2,a"), "--no-batch-id");
    runCommand(NEW, List.of(), "upgrade", TABLE);
    // This leaves garbage for a cleaner, and hides the upgrade's record behind a checkpoint.
    runCommand(NEW, List.of(), "delete", TABLE, "--where=id = 1", "--no-batch-id");
    runCommand(NEW, List.of(), "checkpoint", TABLE);
    long version = table.getSnapshot().getVersion();
    List<Path> objects = listLeasedObjects();

    for (List<String> command :
        List.of(
            List.of("query", "SELECT * FROM events"),
            List.of("files", TABLE),
            List.of("changes", TABLE, "--from=2"),
            List.of("merge", TABLE, writeRows("2,b"), "--on=id", "--no-batch-id"),
            List.of("delete", TABLE, "--where=id = 2", "--no-batch-id"),
            List.of("compact", TABLE),
            List.of("restore", TABLE, "--version=3", "--no-batch-id"),
            List.of("alter", TABLE, "--set-property=team=growth"),
            List.of("checkpoint", TABLE),
            List.of("cleanup", TABLE, "--retention=0s", "--full-sweep"),
            List.of("drop", TABLE))) {
      assertThat(startCommand(OLD, servers, command).awaitFailure())
          .as("%s", command)
          .contains("upgrade Tablelog");
    }

    assertThat(table.getSnapshot().getVersion()).isEqualTo(version);
    assertThat(listLeasedObjects()).containsAll(objects);
    assertRows(NEW, List.of(), "0:a:1 2:a:1");
  }

  @ParameterizedTest
  @EnumSource(Route.class)
  void stopsAnOldTransactionThatBeganBeforeTheUpgrade(Route route) throws Exception {
    JavaProcess deletion = startClient(OLD, startServers(route), "delete", "eraser");
    deletion.waitUntil(() -> deletion.readOutput().contains(ClientProgram.READY));

    assertThat(table.upgradeFormat()).isTrue();
    deletion.closeInput();

    assertThat(deletion.awaitFailure()).contains("upgrade Tablelog");
    assertRows(NEW, List.of(), "0:a:1");
  }

  @Test
  void letsAnOldClientDescribeAndAppendThroughANewServer() throws Exception {
    List<String> servers = startServers(Route.NEW_SERVER);
    runCommand(NEW, servers, "upgrade", TABLE);
    String[] append = {"append", TABLE, writeRows("1,a"), "--writer-id=w", "--batch=1"};

    assertThat(startCommand(OLD, List.of(), List.of(append)).awaitFailure())
        .contains("upgrade Tablelog");
    runCommand(OLD, servers, append);
    runCommand(OLD, servers, append);

    assertThat(runCommand(OLD, servers, "describe", TABLE)).contains("2 rows");
    assertRows(NEW, servers, "0:a:1 1:a:1");
  }

  private List<String> startServers(Route route) throws Exception {
    if (route == Route.DIRECT) {
      return List.of();
    }
    List<String> servers = allocateAddresses(1);
    startServer(route == Route.OLD_SERVER ? OLD : NEW, servers, 0);
    return servers;
  }

  private List<Path> listLeasedObjects() throws IOException {
    Path root = getWarehouse().resolve(TABLE);
    try (Stream<Path> data = Files.walk(root.resolve("data"));
        Stream<Path> metadata = Files.walk(root.resolve("metadata"))) {
      return Stream.concat(data, metadata).filter(Files::isRegularFile).toList();
    }
  }
}
