package io.tablelog.upgrade;

import static io.tablelog.upgrade.ClientProgram.TABLE;
import static io.tablelog.upgrade.Release.FOURTH;
import static io.tablelog.upgrade.Release.NEW;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A table of 0.2 gets the default features only by its upgrade, after which 0.2 refuses it. */
class DefaultFeaturesIT extends UpgradeFixture {
  private static final List<String> DIRECT = List.of();

  @Override
  Release getOldRelease() {
    return FOURTH;
  }

  @Test
  void stopsOldReadersRewritersAndCleanersAfterTheUpgrade() throws Exception {
    runCommand(FOURTH, DIRECT, "append", TABLE, writeRows("1,a", "2,a", "3,a"), "--no-batch-id");
    runCommand(NEW, DIRECT, "delete", TABLE, "--where=id = 1", "--no-batch-id");
    assertRows(FOURTH, DIRECT, "0:a:1 2:a:1 3:a:1");
    assertThat(runCommand(NEW, DIRECT, "upgrade", TABLE)).contains("now has");
    runCommand(NEW, DIRECT, "delete", TABLE, "--where=id = 2", "--no-batch-id");
    // This hides the upgrade's record behind a checkpoint.
    runCommand(NEW, DIRECT, "checkpoint", TABLE);
    List<String> servers = allocateAddresses(1);
    startServer(NEW, servers, 0);
    long version = table.getSnapshot().getVersion();

    for (List<String> route : List.of(List.of("none"), servers)) {
      for (List<String> command :
          List.of(
              List.of("query", "SELECT * FROM events"),
              List.of("changes", TABLE, "--from=2"),
              List.of("delete", TABLE, "--where=id = 3", "--no-batch-id"),
              List.of("cleanup", TABLE, "--retention=0s", "--full-sweep"))) {
        assertThat(startCommand(FOURTH, route, command).awaitFailure())
            .as("%s", command)
            .contains("upgrade Tablelog");
      }
    }

    assertThat(table.getSnapshot().getVersion()).isEqualTo(version);
    runCommand(FOURTH, servers, "append", TABLE, writeRows("4,a"), "--no-batch-id");
    assertRows(NEW, DIRECT, "0:a:1 3:a:1 4:a:1");
    assertThat(table.verifyTable().problems()).isEmpty();
  }

  @Test
  void refusesTheUpgradeWhileAServerLacksTheFeatures() throws Exception {
    List<String> servers = allocateAddresses(1);
    startServer(FOURTH, servers, 0);

    assertThat(startCommand(NEW, servers, List.of("upgrade", TABLE)).awaitFailure())
        .contains("upgrade all servers first");
    assertRows(FOURTH, servers, "0:a:1");
  }
}
