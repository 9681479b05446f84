package io.tablelog.upgrade;

import static io.tablelog.upgrade.ClientProgram.TABLE;
import static io.tablelog.upgrade.Release.NEW;
import static io.tablelog.upgrade.Release.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Catalog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Until its upgrade, a table works with any mix of the two releases. */
class Version1TableIT extends UpgradeFixture {
  @ParameterizedTest
  @CsvSource({"OLD, NEW", "NEW, NEW"})
  void runsEveryJobAndStaysUsableForTheOldRelease(Release client, Release server) throws Exception {
    List<String> servers = allocateAddresses(1);
    startServer(server, servers, 0);
    String[] append = {"append", TABLE, writeRows("1,a", "2,a"), "--writer-id=w", "--batch=1"};

    runCommand(client, servers, append);
    runCommand(
        client, servers, "merge", TABLE, writeRows("2,b", "3,b"), "--on=id", "--no-batch-id");
    runCommand(client, servers, "delete", TABLE, "--where=id < 3", "--no-batch-id");
    runCommand(client, servers, "checkpoint", TABLE);
    runCommand(client, servers, "restore", TABLE, "--version=4", "--no-batch-id");
    runCommand(client, servers, "compact", TABLE);
    runCommand(client, servers, "alter", TABLE, "--set-property=team=growth");
    runCommand(client, servers, append);
    runCommand(client, servers, "cleanup", TABLE, "--retention=30d");
    runCommand(OLD, List.of(), "cleanup", TABLE, "--retention=0s", "--full-sweep");

    assertRows(client, servers, "0:a:1 1:a:1 2:b:1 3:b:1");
    assertThat(table.getSnapshot().getFormatVersion()).isEqualTo(1);
    assertThat(table.verifyTable().problems()).isEmpty();
    runCommand(OLD, List.of(), "verify", TABLE);
  }

  @ParameterizedTest
  @CsvSource({"OLD, NEW, 1", "NEW, OLD, 1", "NEW, NEW, 2"})
  void createsTablesThatBothClientAndServerImplement(
      Release client, Release server, int expectedVersion) throws Exception {
    List<String> servers = allocateAddresses(1);
    startServer(server, servers, 0);

    runCommand(client, servers, "create", "other", "--schema=id bigint");

    try (Catalog catalog = Catalog.openWarehouse(getWarehouse().toString())) {
      assertThat(catalog.loadTable("other").getSnapshot().getFormatVersion())
          .isEqualTo(expectedVersion);
    }
  }

  @Test
  void refusesTheUpgradeThroughAnOldServer() throws Exception {
    List<String> servers = allocateAddresses(1);
    startServer(OLD, servers, 0);

    assertThat(startCommand(NEW, servers, List.of("upgrade", TABLE)).awaitFailure())
        .contains("upgrade all servers first");
    assertThat(table.getSnapshot().getFormatVersion()).isEqualTo(1);
  }
}
