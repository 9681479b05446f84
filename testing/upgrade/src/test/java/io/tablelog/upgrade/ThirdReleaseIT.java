package io.tablelog.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Catalog;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Repeats the tests of its superclass on a table of commit 6a28fa52, whose servers also serve new
 * clients.
 */
class ThirdReleaseIT extends SecondReleaseIT {
  @Override
  Release getOldRelease() {
    return Release.THIRD;
  }

  @Test
  void runsEveryJobOfANewClientOnAnOldServer() throws Exception {
    runEveryJob(Release.NEW, Release.THIRD);
  }

  @Test
  void keepsOldReleasesFromTheWrongTableAfterARename() throws Exception {
    Catalog catalog = table.getCatalog();
    catalog.upgradeWarehouse();
    runCommand(Release.THIRD, List.of(), "append", "events", writeRows("1,a"), "--no-batch-id");
    catalog.renameTable("events", "archive");
    catalog.createTable("events", table.getDefinition());
    List<String> servers = allocateAddresses(1);
    startServer(Release.NEW, servers, 0);

    for (Release release : List.of(Release.OLD, Release.THIRD)) {
      for (List<String> route : List.of(List.<String>of(), servers)) {
        for (List<String> command :
            List.of(
                List.of("append", "events", writeRows("2,a"), "--no-batch-id"),
                List.of("create", "archive", "--schema", "id bigint"))) {
          JavaProcess refused = startCommand(release, route, command);
          assertThat(refused.process().waitFor()).isNotZero();
          assertThat(refused.readOutput()).containsIgnoringCase("upgrade");
        }
      }
    }
    runCommand(Release.THIRD, List.of(), "create", "later", "--schema", "id bigint");
    assertThat(catalog.listTables()).containsExactly("archive", "events", "later");
    assertThat(catalog.loadTable("archive").getSnapshot().getRowCount()).isEqualTo(2);
    assertThat(catalog.loadTable("events").getSnapshot().getRowCount()).isZero();
  }
}
