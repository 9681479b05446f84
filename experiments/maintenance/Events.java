import io.tablelog.client.Catalog;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The rows of these experiments, which take about 25 bytes each in Parquet. */
final class Events {
  static final TableDefinition DEFINITION =
      TableDefinition.parseText(
          "id bigint, tag string, email string, amount decimal(12, 2), seen timestamp, score double, part int",
          "part");

  private Events() {}

  static Catalog openCluster() {
    return Catalog.builder()
        .setWarehouse(System.getenv("TABLELOG_WAREHOUSE"))
        .setServers(List.of(System.getenv("TABLELOG_SERVERS").split(",")))
        .build();
  }

  static RowSource generateRows(int partition, int rowCount) {
    Iterable<List<Object>> rows =
        () -> IntStream.range(0, rowCount).mapToObj(index -> createRow(partition, index)).iterator();
    return RowSource.ofRows(rows);
  }

  private static List<Object> createRow(int partition, int index) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long id = random.nextInt(500_000_000);
    return List.of(
        id,
        "segment-" + (int) (1000 * Math.pow(random.nextDouble(), 3)),
        "user" + id + "@example.com",
        BigDecimal.valueOf(random.nextInt(100_000), 2),
        Instant.ofEpochMilli(1_800_000_000_000L + index * 12L + random.nextInt(50_000)),
        random.nextDouble(),
        partition);
  }
}
