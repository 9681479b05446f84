package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.testing.SecureServer;
import java.nio.file.Files;
import java.util.List;
import org.apache.flink.table.api.TableEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Connects the shaded jar to a server process that requires TLS and a token. */
class SecureServerIT extends FlinkFixture {
  @Test
  @Timeout(1200) // The launcher may have to build the server first.
  void commitsAsThePrincipalOfItsToken() throws Exception {
    Table table = catalog.createTable("t", TableDefinition.parseText("id bigint, p string", "p"));
    try (SecureServer server = SecureServer.startServer(directory)) {
      insertRow(server, SecureServer.TOKEN);
      assertThatThrownBy(() -> insertRow(server, "unknown-token"))
          .hasStackTraceContaining("PermissionDeniedException");

      assertThat(queryTable("t", "id || p")).containsExactly("1a");
      long version = table.getSnapshot().getVersion();
      assertThat(table.readHistory(version - 1, version))
          .extracting(HistoryEntry::principal)
          .containsExactly("connector");
    }
  }

  @Test
  @Timeout(1200)
  void sendsUpsertsToTheSequencerOfTheServer() throws Exception {
    Table table =
        catalog.createTable(
            "t",
            TableDefinition.parseText("id bigint, p string", "p").withPrimaryKey(List.of("id")));
    try (SecureServer server = SecureServer.startServer(directory)) {
      TableEnvironment tables =
          createSession(server, SecureServer.TOKEN, "PRIMARY KEY NOT ENFORCED");
      tables.executeSql("INSERT INTO t VALUES (1, 'a')").await();
      tables.executeSql("INSERT INTO t VALUES (1, 'b')").await();

      assertThat(queryTable("t", "id || p")).containsExactly("1b");
      long version = table.getSnapshot().getVersion();
      assertThat(table.readHistory(version - 1, version).iterator().next().members())
          .extracting(HistoryEntry.Member::principal)
          .containsExactly("connector");
    }
  }

  private void insertRow(SecureServer server, String token) throws Exception {
    createSession(server, token, "").executeSql("INSERT INTO t VALUES (1, 'a')").await();
  }

  private TableEnvironment createSession(SecureServer server, String token, String idConstraint)
      throws Exception {
    TableEnvironment tables = TableEnvironment.create(createConfiguration());
    tables.getConfig().set("parallelism.default", "2");
    tables.executeSql(
        """
        CREATE TEMPORARY TABLE t (id BIGINT %s, p STRING) WITH ('connector' = 'tablelog', 'warehouse' = '%s',
          'servers' = '%s', 'direct-fallback' = 'false',
          'environment.TABLELOG_TOKEN_FILE' = '%s', 'environment.TABLELOG_CA_FILE' = '%s')"""
            .formatted(
                idConstraint,
                getWarehouse(),
                server.address(),
                Files.writeString(directory.resolve("job-token"), token + "\n"),
                server.certificate()));
    return tables;
  }
}
