package io.tablelog.upgrade;

import static io.tablelog.upgrade.ClientProgram.TABLE;
import static io.tablelog.upgrade.Release.FOURTH;
import static io.tablelog.upgrade.Release.NEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

/** This build and 0.2.0 share one catalog, whose entries have gained version bounds. */
class RenamedTableIT extends UpgradeFixture {
  private static final List<String> DIRECT = List.of();

  @Override
  Release getOldRelease() {
    return FOURTH;
  }

  @Test
  void findsEachTableAfterRenamesByBothReleases() throws Exception {
    runCommand(FOURTH, DIRECT, "rename", TABLE, "archive");
    createOldTable("1,b");
    assertTableRows(NEW, DIRECT, "archive", "0:a:1");
    assertRows(NEW, DIRECT, "1:b:1");

    runCommand(NEW, DIRECT, "rename", TABLE, "current");
    runCommand(FOURTH, DIRECT, "rename", "archive", TABLE);
    runCommand(FOURTH, DIRECT, "append", "current", writeRows("2,b"), "--no-batch-id");
    runCommand(NEW, DIRECT, "append", TABLE, writeRows("3,a"), "--no-batch-id");
    runCommand(FOURTH, DIRECT, "drop", "current");
    runCommand(NEW, DIRECT, "undrop", "current");

    assertThat(table.getCatalog().listTables()).containsExactly("current", TABLE);
    for (Release release : List.of(FOURTH, NEW)) {
      assertRows(release, DIRECT, "0:a:1 3:a:1");
      assertTableRows(release, DIRECT, "current", "1:b:1 2:b:1");
      runCommand(release, DIRECT, "verify", TABLE);
      runCommand(release, DIRECT, "verify", "current");
    }
  }

  /** The bounds that this build stores at its rename are outdated after those of 0.2.0. */
  @Test
  void refusesAFeedStartInAnEarlierTableOfTheName() throws Exception {
    runCommand(NEW, DIRECT, "rename", TABLE, "archive");
    runCommand(FOURTH, DIRECT, "rename", "archive", TABLE);
    runCommand(FOURTH, DIRECT, "append", TABLE, writeRows("1,a"), "--no-batch-id");
    long formerVersion = table.getCatalog().loadTable(TABLE).getSnapshot().getVersion();
    runCommand(FOURTH, DIRECT, "rename", TABLE, "archive");
    createOldTable("2,b");
    Table successor = table.getCatalog().loadTable(TABLE);
    long lastVersion = 0;
    while (lastVersion < formerVersion + 3) {
      lastVersion = successor.commitFiles(List.of(), BatchId.of("padding", lastVersion)).version();
    }
    runCommand(FOURTH, DIRECT, "append", TABLE, writeRows("3,last"), "--no-batch-id");
    String[] formerFeed = {"changes", TABLE, "--rows", "--from=" + formerVersion};
    String[] currentFeed = {"changes", TABLE, "--rows", "--from=" + lastVersion};
    assertThat(runFailingCommand(NEW, formerFeed)).contains("upgrade-warehouse");

    runCommand(NEW, DIRECT, "upgrade-warehouse");

    assertThat(runFailingCommand(NEW, formerFeed)).contains("may belong to another table");
    assertThat(runCommand(NEW, DIRECT, currentFeed)).contains("last");
  }

  private void createOldTable(String row) throws Exception {
    runCommand(FOURTH, DIRECT, "create", TABLE, "--schema=id bigint, tag string");
    runCommand(FOURTH, DIRECT, "append", TABLE, writeRows(row), "--no-batch-id");
  }
}
