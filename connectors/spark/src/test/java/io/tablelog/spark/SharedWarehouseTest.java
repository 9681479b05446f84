package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.CommitConflictException;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.simulator.InProcessCluster;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Catalogs with different locations of one warehouse, or with one location in different stores. */
@Tag("slow")
class SharedWarehouseTest extends SparkFixture {
  @BeforeEach
  void createTable() throws IOException {
    runSql("CREATE TABLE t AS SELECT 1L AS id");
    addCatalog(
        "link",
        Files.createSymbolicLink(directory.resolve("link"), directory.resolve("warehouse")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT run_hook(id) FROM link.default.t",
        "INSERT OVERWRITE link.default.t SELECT run_hook(id) FROM t",
        "REPLACE TABLE t AS SELECT run_hook(id) AS id, 0 AS p FROM link.default.t"
      })
  void validatesAReadThroughASymbolicLink(String statement) {
    registerHook(runConcurrently("INSERT INTO t VALUES (2)"));
    assertThatThrownBy(() -> runSql(statement)).isInstanceOf(CommitConflictException.class);
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void runsAMergeAgainIfItsSourceChangedBehindASymbolicLink() {
    registerHook(runConcurrently("INSERT INTO t VALUES (2)"));
    runSql(
        "MERGE INTO t USING (SELECT run_hook(id) + 10 AS id FROM link.default.t) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *");
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("1", "2", "11", "12");
  }

  @Test
  void readsOneVersionThroughASymbolicLink() {
    spark.conf().set("spark.sql.catalog.link.max-staleness", "1h");
    assertThat(queryRows("TABLE link.default.t")).containsExactly("1");
    runInOtherProcess("INSERT INTO t VALUES (2)");
    assertThat(queryRows("TABLE t UNION ALL TABLE link.default.t"))
        .containsExactlyInAnyOrder("1", "2", "1", "2");
  }

  @Test
  void refusesBranchesThatShareABatchIdThroughASymbolicLink() {
    assertThatThrownBy(
            () ->
                runSql(
                    "FROM range(1) INSERT INTO t %1$s SELECT 2 INSERT INTO link.default.t %1$s SELECT 3"
                        .formatted("WITH (txnAppId 'job', txnVersion '1')")))
        .hasMessageContaining("its own");
    assertThat(queryRows("TABLE t")).containsExactly("1");
  }

  @Test
  void distinguishesTablesWithOneLocationInDifferentStores() throws Exception {
    try (InProcessCluster first = startStore("first");
        InProcessCluster second = startStore("second")) {
      addS3Catalog("first", first);
      addS3Catalog("second", second);
      runSql(
          "CREATE TABLE first.default.t AS SELECT 1 AS id",
          "CREATE TABLE second.default.t AS SELECT 2 AS id");
      String union =
          "SELECT DISTINCT id FROM first.default.t UNION ALL SELECT DISTINCT id FROM second.default.t";
      assertThat(queryRows(union)).containsExactlyInAnyOrder("1", "2");
      runSql("INSERT INTO second.default.t VALUES (3)");
      assertThat(queryRows(union)).containsExactlyInAnyOrder("1", "2", "3");

      runSql("INSERT INTO first.default.t TABLE second.default.t");
      assertThat(queryRows("TABLE first.default.t")).containsExactlyInAnyOrder("1", "2", "3");
      runSql(
          "INSERT INTO first.default.t VALUES (4)",
          "INSERT OVERWRITE first.default.t TABLE second.default.t");
      assertThat(queryRows("TABLE first.default.t")).containsExactlyInAnyOrder("2", "3");

      addS3Catalog("alias", first);
      spark
          .conf()
          .set(
              "spark.sql.catalog.alias.environment.AWS_ENDPOINT_URL_S3",
              "http://localhost:" + first.getEndpoints().get(0).getPort());
      registerHook(() -> runSql("INSERT INTO first.default.t VALUES (5)"));
      assertThatThrownBy(
              () ->
                  runSql(
                      "INSERT OVERWRITE first.default.t SELECT int(run_hook(bigint(id))) FROM alias.default.t"))
          .isInstanceOf(CommitConflictException.class);
      DriverResources.getCurrent().closeWarehouses();
    }
  }

  @Test
  void mergesFromACopyWithTheSameLocationInAnotherStore() throws Exception {
    try (InProcessCluster primary = startStore("primary");
        InProcessCluster backup = startStore("backup");
        FileStores source = new FileStores(createEnvironment(primary));
        FileStores destination = new FileStores(createEnvironment(backup))) {
      addS3Catalog("primary", primary);
      addS3Catalog("backup", backup);
      runSql("CREATE TABLE primary.default.t AS SELECT * FROM range(0, 3, 1, 1)");
      ObjectStore original = source.openDirectory("s3://bucket");
      ObjectStore copy = destination.openDirectory("s3://bucket");
      for (ObjectInfo object : original.listObjects("", "").join().objects()) {
        copy.putObject(object.key(), original.getObject(object.key()).join().orElseThrow().bytes())
            .join();
      }
      runSql(
          "TRUNCATE TABLE primary.default.t",
          "MERGE INTO primary.default.t t USING backup.default.t s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *");
      assertThat(queryRows("TABLE primary.default.t")).containsExactlyInAnyOrder("0", "1", "2");
      DriverResources.getCurrent().closeWarehouses();
    }
  }

  private InProcessCluster startStore(String name) throws IOException {
    return InProcessCluster.startCluster(
        1, Files.createDirectory(directory.resolve(name)), LatencyProfile.NONE, "bucket");
  }

  private void addS3Catalog(String name, InProcessCluster store) {
    String prefix = "spark.sql.catalog." + name;
    spark.conf().set(prefix, TablelogCatalog.class.getName());
    spark.conf().set(prefix + ".warehouse", "s3://bucket");
    createEnvironment(store)
        .forEach((key, value) -> spark.conf().set(prefix + ".environment." + key, value));
  }

  private static Map<String, String> createEnvironment(InProcessCluster store) {
    return Map.of(
        "AWS_ENDPOINT_URL_S3", store.getEndpoints().get(0).toString(),
        "AWS_REGION", "us-east-1",
        "AWS_ACCESS_KEY_ID", "test",
        "AWS_SECRET_ACCESS_KEY", "test");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (2)",
        "UPDATE t SET id = 2",
        "TRUNCATE TABLE t",
        "ALTER TABLE t ADD COLUMN p INT",
        "REPLACE TABLE t (id BIGINT)",
        "REPLACE TABLE t AS SELECT 2L AS id",
        "REPLACE TABLE t AS SELECT 2L AS id, 3 AS p",
        "DROP TABLE t; CREATE TABLE t (id BIGINT)"
      })
  void showsItsOwnCommitThroughAnotherCatalog(String statements) {
    addCatalog("stale", directory.resolve("warehouse"));
    spark.conf().set("spark.sql.catalog.stale.max-staleness", "1h");
    runSql("CACHE TABLE link.default.t");
    assertThat(queryRows("TABLE stale.default.t")).containsExactly("1");
    runSql(statements.split(";", -1));
    assertThat(List.of(queryRows("TABLE stale.default.t"), queryRows("TABLE link.default.t")))
        .isEqualTo(Collections.nCopies(2, queryRows("TABLE t")));
  }

  @Test
  void refreshesTheCacheOfAnotherCatalogInEachMicroBatch() throws Exception {
    runSql(
        "CREATE TABLE input AS SELECT 2L AS id",
        "INSERT INTO input VALUES (3)",
        "CACHE TABLE link.default.t");
    runStream(
        spark.readStream().option("max-files-per-trigger", 1).table("input"),
        "t",
        "checkpoint",
        Map.of());
    assertThat(queryRows("TABLE link.default.t")).containsExactlyInAnyOrder("1", "2", "3");
  }

  @Test
  void keepsTheCachedVersionAfterAWriteToAnotherWarehouse() {
    runSql("CACHE TABLE t");
    runInOtherProcess("INSERT INTO link.default.t VALUES (2)");
    addCatalog("other", directory.resolve("other"));
    runSql(
        "CREATE TABLE other.default.t AS SELECT 3L AS id",
        "INSERT INTO other.default.t VALUES (4)");
    assertThat(queryRows("TABLE t")).containsExactly("1");
  }

  @Test
  void commitsAlthoughTheWarehouseOfAnotherCatalogIsInaccessible() throws IOException {
    addCatalog("other", directory.resolve("volume/other"));
    runSql("CREATE TABLE other.default.u (id INT)");
    Files.move(directory.resolve("volume"), directory.resolve("moved"));
    Files.createFile(directory.resolve("volume"));
    runSql("INSERT INTO t VALUES (2)");
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("1", "2");
  }
}
