package io.tablelog.flink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.sink.write.TablelogSinkWriter;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The sink shares a task manager's heap and metaspace with other subtasks and jobs. */
@Tag("slow")
class TaskManagerResourcesTest extends FlinkFixture {
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  /** Writes more than the heap holds with 12 writers, before any checkpoint. */
  public static final class ConcurrentWriters {
    private ConcurrentWriters() {}

    public static void main(String[] arguments) throws IOException {
      List<TablelogSinkWriter> writers =
          Stream.generate(() -> createWriter(TablelogSink.builder(arguments[0], "t")))
              .limit(12)
              .toList();
      Random random = new Random(1);
      for (long id = 0; id < Long.parseLong(arguments[1]); id++) {
        for (TablelogSinkWriter writer : writers) {
          byte[] payload = new byte[1000];
          random.nextBytes(payload);
          writer.write(Row.of(id % 20, payload), null);
        }
      }
      for (TablelogSinkWriter writer : writers) {
        writer.close();
      }
    }
  }

  /** Upserts a constant row and keys of 1000 bytes at parallelism 1, without a checkpoint. */
  public static final class UnionUpsertJob {
    private UnionUpsertJob() {}

    public static void main(String[] arguments) throws Exception {
      Configuration configuration = createConfiguration();
      configuration.setString("parallelism.default", "1");
      configuration.setString("table.exec.sink.require-on-conflict", "false");
      TableEnvironment session = TableEnvironment.create(configuration);
      session.executeSql(
          "CREATE CATALOG lake WITH ('type' = 'tablelog', 'warehouse' = '%s')"
              .formatted(arguments[0]));
      session.useCatalog("lake");
      session.executeSql(
          """
          CREATE TEMPORARY TABLE ids (id BIGINT) WITH ('connector' = 'datagen', 'rows-per-second' = '1000000',
            'fields.id.kind' = 'sequence', 'fields.id.start' = '1', 'fields.id.end' = '%1$s', 'number-of-rows' = '%1$s')"""
              .formatted(arguments[1]));
      session
          .executeSql(
              "INSERT INTO keyed SELECT RPAD(CAST(id AS STRING), 1000, 'x') FROM ids UNION ALL SELECT 'constant'")
          .await();
    }
  }

  @BeforeEach
  void createTable() {
    catalog.createTable("t", TableDefinition.parseText("p bigint, payload binary", "p"));
  }

  @Test
  void sharesOneMemoryLimitAmongAllWriters() throws Exception {
    runInSubprocess(ConcurrentWriters.class, "-Xmx256m", 25_000);
  }

  @Test
  void upsertsAUnionFromOneSubtaskWithoutRetainingItsKeys() throws Exception {
    catalog.createTable(
        "keyed", TableDefinition.parseText("id string").withPrimaryKey(List.of("id")));

    runInSubprocess(UnionUpsertJob.class, "-Xmx1g", 600_000);

    assertThat(catalog.loadTable("keyed").getSnapshot().getRowCount()).isEqualTo(600_001);
  }

  private void runInSubprocess(Class<?> mainClass, String heapOption, int rowCount)
      throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder builder =
        new ProcessBuilder(
            java,
            heapOption,
            "-Djava.io.tmpdir=" + directory,
            mainClass.getName(),
            getWarehouse(),
            Integer.toString(rowCount));
    builder.environment().put("CLASSPATH", CLASS_PATH);

    Process process = builder.redirectErrorStream(true).start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  @Timeout(60)
  void leavesNoThreadThatKeepsTheClassLoaderOfAJob() throws Exception {
    List<URL> urls = new ArrayList<>();
    for (String entry : Splitter.on(File.pathSeparatorChar).omitEmptyStrings().split(CLASS_PATH)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    try (URLClassLoader loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      loader
          .loadClass(ConcurrentWriters.class.getName())
          .getMethod("main", String[].class)
          .invoke(null, (Object) new String[] {getWarehouse(), "1"});

      waitUntil(
          () ->
              Thread.getAllStackTraces().keySet().stream()
                  .noneMatch(thread -> loader.equals(thread.getContextClassLoader())));
    }
  }
}
