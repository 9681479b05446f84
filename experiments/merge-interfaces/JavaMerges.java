import io.tablelog.client.Catalog;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Arguments: the directory, and the tables. */
public final class JavaMerges {
  public static void main(String[] arguments) throws IOException {
    try (Catalog catalog = Catalog.openWarehouse(arguments[0] + "/warehouse");
        DataEngine engine = DataEngine.openEngine()) {
      for (String table : List.of(arguments).subList(1, arguments.length)) {
        RowSource source = openSource(Path.of(arguments[0], table.replaceAll(".*_", "source_")));
        long startNanos = System.nanoTime();
        engine.mergeRows(catalog.loadTable(table), source, List.of("id", "part")).commitWithoutBatchId();
        System.out.printf("java %s %d ms%n", table, (System.nanoTime() - startNanos) / 1_000_000);
      }
    }
  }

  private static RowSource openSource(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return RowSource.ofFiles(paths.filter(path -> path.toString().endsWith(".parquet")).sorted().toList());
    }
  }
}
