package io.tablelog.upgrade;

import static io.tablelog.upgrade.ClientProgram.TABLE;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A table of format version 2 works with any mix of this build and the release that introduced that
 * version.
 */
class SecondReleaseIT extends RollingUpgradeIT {
  @Override
  Release getOldRelease() {
    return Release.SECOND;
  }

  @Test
  void runsEveryJobAndStaysUsableForBothReleases() throws Exception {
    runEveryJob(getOldRelease(), Release.NEW);
  }

  final void runEveryJob(Release client, Release server) throws Exception {
    List<String> servers = allocateAddresses(1);
    JavaProcess serverProcess = startServer(server, servers, 0);
    String[] append = {
      "append", TABLE, writeRows("1,a", "2,a", "4,a"), "--writer-id=w", "--batch=1"
    };

    runCommand(client, servers, append);
    runCommand(
        client, servers, "merge", TABLE, writeRows("2,b", "3,b"), "--on=id", "--no-batch-id");
    long mergedVersion = table.getSnapshot().getVersion();
    runCommand(client, servers, "delete", TABLE, "--where=id < 3", "--no-batch-id");
    runCommand(client, servers, "checkpoint", TABLE);
    runCommand(client, servers, "restore", TABLE, "--version=" + mergedVersion, "--no-batch-id");
    runCommand(client, servers, "delete", TABLE, "--where=id = 4", "--no-batch-id");
    runCommand(client, servers, "alter", TABLE, "--set-property=team=growth");
    runCommand(client, servers, append);
    assertRows(client, servers, "0:a:1 1:a:1 2:b:1 3:b:1");
    serverProcess.process().destroy();
    serverProcess.process().waitFor();
    runCommand(client, List.of(), "alter", TABLE, "--set-property=retention=0s");
    runCommand(client, List.of(), "purge", TABLE);

    for (Release release : List.of(client, server)) {
      assertRows(release, List.of(), "0:a:1 1:a:1 2:b:1 3:b:1");
      runCommand(release, List.of(), "verify", TABLE);
    }
  }
}
