package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.HistoryEntry;
import io.tablelog.testing.SecureServer;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Connects the shaded jar to a server process that requires TLS and a token. */
class SecureServerIT extends SparkFixture {
  @Test
  void commitsAsThePrincipalOfItsToken() throws Exception {
    try (SecureServer server = SecureServer.startServer(directory)) {
      addCatalog("secure", server, Map.of());
      runSql(
          "CREATE TABLE secure.default.t AS SELECT id FROM range(3)",
          "UPDATE secure.default.t SET id = 10 WHERE id = 1");
      assertThat(queryRows("SELECT sum(id) FROM secure.default.t")).containsExactly("12");
      assertThat(catalog.loadTable("t").readHistory(0, getVersion("t")))
          .extracting(HistoryEntry::principal)
          .containsOnly("connector");

      addCatalog("unknown", server, Map.of("token", "unknown-token"));
      assertThatThrownBy(() -> queryRows("SELECT * FROM unknown.default.t"))
          .hasStackTraceContaining("PermissionDeniedException");
    }
  }

  @Test
  void readsTheNewTableOfANameAfterTheFormerOneHasBecomeUnreadable() throws Exception {
    try (SecureServer server = SecureServer.startServer(directory)) {
      addCatalog("admin", server, Map.of());
      addCatalog("reader", server, Map.of("token", SecureServer.RESTRICTED_TOKEN));
      runSql("CREATE TABLE admin.default.t AS SELECT 1 AS id");
      assertThat(queryRows("SELECT id FROM reader.default.t")).containsExactly("1");

      runSql(
          "ALTER TABLE admin.default.t RENAME TO default.former",
          "CREATE TABLE admin.default.t AS SELECT 2 AS id");

      assertThat(queryRows("SELECT id FROM reader.default.t")).containsExactly("2");
    }
  }

  @Test
  void dropsNoTableOfANamespaceThatItsTokenMayNotDrop() throws Exception {
    try (SecureServer server = SecureServer.startServer(directory)) {
      addCatalog("owner", server, Map.of());
      addCatalog("job", server, Map.of("token", SecureServer.RESTRICTED_TOKEN));
      runSql("CREATE NAMESPACE owner.sales", "CREATE TABLE owner.sales.t (id INT)");

      assertThatThrownBy(() -> runSql("DROP NAMESPACE job.sales CASCADE"))
          .hasStackTraceContaining("lacks the admin right");
      assertThat(catalog.listTables()).contains("sales.t");

      runSql("DROP NAMESPACE owner.sales CASCADE");
      assertThat(catalog.listNamespaces()).doesNotContain("sales");
    }
  }

  private void addCatalog(String name, SecureServer server, Map<String, String> overrides) {
    String prefix = "spark.sql.catalog." + name;
    spark.conf().set(prefix, TablelogCatalog.class.getName());
    Map.of(
            "warehouse",
            directory.resolve("warehouse").toString(),
            "servers",
            server.address(),
            "token",
            SecureServer.TOKEN,
            "trusted-certificates",
            server.certificate().toString(),
            "direct-fallback",
            "false")
        .forEach(
            (key, value) ->
                spark.conf().set(prefix + "." + key, overrides.getOrDefault(key, value)));
  }
}
