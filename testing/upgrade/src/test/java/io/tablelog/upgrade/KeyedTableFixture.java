package io.tablelog.upgrade;

import static io.tablelog.upgrade.Release.FOURTH;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/**
 * The table "users" of 0.2.0, with a sequence column and the rows {@link #INITIAL_ROWS}. The keys 2
 * and 3 have delete markers with the sequence value 30. A purge has replaced key 2 with its digest.
 */
abstract class KeyedTableFixture extends UpgradeFixture {
  static final String USERS = "users";
  static final String INITIAL_ROWS = "1:b:1 4:a:1";
  static final List<String> DIRECT = List.of();

  @Override
  Release getOldRelease() {
    return FOURTH;
  }

  @BeforeEach
  void createKeyedTable() throws Exception {
    runCommand(
        FOURTH,
        DIRECT,
        "create",
        USERS,
        "--schema=id bigint, tag string, seen bigint",
        "--primary-key=id",
        "--sequence-column=seen");
    upsertRows(FOURTH, DIRECT, 1, "c,1,a,10", "c,2,a,10", "c,3,a,10", "c,4,a,10");
    upsertRows(FOURTH, DIRECT, 2, "d,2,,30");
    runCommand(FOURTH, DIRECT, "purge", USERS, "--retention=0s");
    upsertRows(FOURTH, DIRECT, 3, "u,1,b,20", "d,3,,30");
  }

  /**
   * Commits a batch of the writer "loader". Each change has an operation, id, tag and sequence
   * value.
   */
  void upsertRows(Release release, List<String> servers, int batchNumber, String... changes)
      throws Exception {
    startCommand(release, servers, createUpsert(batchNumber, changes)).awaitSuccess();
  }

  List<String> createUpsert(int batchNumber, String... changes) throws IOException {
    return new ArrayList<>(
        List.of(
            "upsert",
            USERS,
            writeCsv("op,id,tag,seen", changes),
            "--operation-column=op",
            "--writer-id=loader",
            "--batch=" + batchNumber));
  }
}
