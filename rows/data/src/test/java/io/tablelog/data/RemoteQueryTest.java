package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Queries on a store whose objects DuckDB cannot open. */
class RemoteQueryTest extends WarehouseTest {
  private final AtomicLong readByteCount = new AtomicLong();

  @BeforeEach
  void openMemoryWarehouse() {
    ObjectStore memory = new MemoryObjectStore(InstantSource.system());
    catalog.close();
    catalog =
        Catalog.builder()
            .setObjectStore(
                Reflection.newProxy(
                    ObjectStore.class,
                    (proxy, method, arguments) -> {
                      assertThat(method.getName()).isNotEqualTo("downloadFile");
                      if (method.getName().equals("getRange")) {
                        readByteCount.addAndGet((Integer) arguments[2]);
                      }
                      return method.invoke(memory, arguments);
                    }))
            .build();
  }

  @Test
  void downloadsOnlyTheUsedColumnsAndRowGroups() throws Exception {
    Table table = createTable("id bigint, payload string");
    appendFile(
        table,
        writeParquet(
            "a.parquet", "SELECT i AS id, md5(i::VARCHAR) AS payload FROM range(700000) r(i)"));
    DataFile file = listFiles(table).get(0);
    // DuckDB's threads write row groups in any order.
    RoaringBitmap positions = new RoaringBitmap();
    new TableReader(table.getDefinition(), table.getObjectStore(), new FileStores(Map.of()))
        .openFile(file, List.of(table.getDefinition().getSchema().getField("id")))
        .join()
        .readRows(
            (row, position) -> {
              if (List.of(5L, 400_001L).contains((Long) row[0])) {
                positions.add(position);
              }
            });
    readByteCount.set(0);
    try (Transaction transaction = table.beginTransaction()) {
      DeletionVectorWriter vectors =
          new DeletionVectorWriter(
              table.getObjectStore(), transaction.getFileAllocator()::allocateVectorPath);
      transaction.replaceVector(file, vectors.addVector(file, positions, 1));
      vectors.uploadVectors().join();
      transaction.commitWithoutBatchId();
    }

    assertThat(queryRows("SELECT count(id) FROM t")).containsExactly(List.of(699_998L));
    assertThat(readByteCount.getAndSet(0)).isLessThan(file.getByteCount() / 4);
    assertThat(queryRows("SELECT id, length(payload) FROM t WHERE id BETWEEN 400000 AND 400001"))
        .containsExactly(List.of(400_000L, 32L));
    assertThat(readByteCount.get()).isLessThan(file.getByteCount() / 4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM t",
        "SELECT B FROM t",
        "SELECT t FROM t",
        "SELECT u FROM t AS u",
        "SELECT t.to_json() FROM t",
        "SELECT #3 FROM t",
        "SELECT z FROM t AS u(x, y, z)",
        "SELECT z FROM (t CROSS JOIN range(1)) AS u(x, y, z)",
        "SELECT concat(*COLUMNS('b|c')) FROM t",
        "SELECT count(*) FROM t NATURAL JOIN t AS u",
        "SELECT count(*) FROM t JOIN t AS u USING (c)",
        "SELECT count(*) FROM (SELECT DISTINCT * FROM t)",
        "SELECT count(*) FROM (DESCRIBE t)",
        "SELECT count(*) FROM t PIVOT (sum(a) FOR b IN (2))",
        "SELECT s.x FROM t",
        "SELECT list_transform([1], lambda e: e + c) FROM t"
      })
  void readsEveryColumnThatAStatementUses(String sql) throws SQLException {
    appendRows(
        createTable("a int, b int, c int, s struct<x int>"),
        List.of(1, 2, 3, Map.of("x", 4)),
        List.of(1, 2, 5, Map.of("x", 6)));
    executeReference("CREATE TABLE t(a, b, c, s) AS VALUES (1, 2, 3, {x: 4}), (1, 2, 5, {x: 6})");
    String query = "SELECT v::VARCHAR FROM (" + sql + ") q(v) ORDER BY 1";

    assertThat(queryRows(query)).map(row -> row.get(0)).isEqualTo(queryReference(query));
  }

  @Test
  void filtersByEqualityOnFileWithBloomFilters() throws Exception {
    Table table = createTable("id bigint, tag string");
    Path path =
        writeParquet(
            "a.parquet",
            "SELECT i AS id, 'tag' || i % 10 AS tag FROM range(1000) r(i)",
            "FIELD_IDS {id: 1, tag: 2}");
    ParquetFooter footer = ParquetFooter.readFile(path);
    assertThat(
            footer
                .getMetadata()
                .getRow_groups()
                .get(0)
                .getColumns()
                .get(1)
                .getMeta_data()
                .isSetBloom_filter_offset())
        .isTrue();
    try (Transaction transaction = table.beginTransaction()) {
      DataFile file =
          footer
              .describeFile(table.getDefinition())
              .setPath(transaction.getFileAllocator().allocatePath())
              .build();
      table.getObjectStore().uploadFile(file.getPath(), path).join();
      transaction.addFiles(List.of(file));
      transaction.commitWithoutBatchId();
    }
    assertThat(queryRows("SELECT count(*) FROM t WHERE tag = 'tag3'"))
        .containsExactly(List.of(100L));
    engine.updateRows(table, Map.of("id", "-1"), "tag IN ('tag3', 'tag4')").commitWithoutBatchId();
    assertThat(queryRows("SELECT count(*) FROM t WHERE id = -1")).containsExactly(List.of(200L));
  }
}
