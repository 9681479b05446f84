import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.rest.RESTCatalog;

/**
 * Times the commits of Iceberg's Java client. Each writer appends a file of 1,000 rows every 10 s to
 * the table {@code default.events (id bigint, tag string)}. The arguments are the numbers of writers,
 * of untimed rounds and of timed rounds, and then the URIs of catalogs, which the writers share.
 */
public final class AppendLoad {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int ROW_COUNT = 1000;

  public static void main(String[] arguments) throws Exception {
    int writerCount = Integer.parseInt(arguments[0]);
    int warmUpCount = Integer.parseInt(arguments[1]);
    int roundCount = warmUpCount + Integer.parseInt(arguments[2]);
    List<RESTCatalog> catalogs =
        List.of(arguments).subList(3, arguments.length).stream()
            .map(AppendLoad::openCatalog)
            .toList();
    List<Table> tables = new ArrayList<>();
    for (int writer = 0; writer < writerCount; writer++) {
      tables.add(
          catalogs.get(writer % catalogs.size()).loadTable(TableIdentifier.of("default", "events")));
    }
    List<Long> latenciesMs = Collections.synchronizedList(new ArrayList<>());
    AtomicInteger commitCount = new AtomicInteger();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < writerCount; index++) {
      int writer = index;
      long startNanos = System.nanoTime() + new Random().nextLong(INTERVAL_NANOS);
      Runnable appendBatches =
          () -> {
            for (int round = 0; round < roundCount; round++) {
              try {
                TimeUnit.NANOSECONDS.sleep(startNanos + round * INTERVAL_NANOS - System.nanoTime());
                long latencyMs = appendBatch(tables.get(writer), writer, round, roundCount);
                commitCount.incrementAndGet();
                if (round >= warmUpCount) {
                  latenciesMs.add(latencyMs);
                }
              } catch (Exception failure) {
                failure.printStackTrace();
              }
            }
          };
      threads.add(new Thread(appendBatches));
      threads.get(index).start();
    }
    for (Thread thread : threads) {
      thread.join();
    }
    Collections.sort(latenciesMs);
    int count = latenciesMs.size();
    System.out.printf(
        "committed=%d/%d rows=%d p50_ms=%d p99_ms=%d max_ms=%d%n",
        commitCount.get(),
        writerCount * roundCount,
        commitCount.get() * ROW_COUNT,
        latenciesMs.get(count / 2),
        latenciesMs.get(count * 99 / 100),
        latenciesMs.get(count - 1));
    System.exit(0);
  }

  private static RESTCatalog openCatalog(String uri) {
    RESTCatalog catalog = new RESTCatalog();
    catalog.initialize(
        "tablelog",
        Map.of(
            "uri", uri,
            "io-impl", "org.apache.iceberg.aws.s3.S3FileIO",
            "s3.endpoint", System.getenv("AWS_ENDPOINT_URL"),
            "s3.path-style-access", "true",
            "http-client.apache.max-connections", "1000",
            "rest.client.max-connections", "1000",
            "rest.client.connections-per-route", "1000"));
    return catalog;
  }

  /** Returns the milliseconds of the commit, which include the upload of its manifests. */
  private static long appendBatch(Table table, int writer, int round, int roundCount)
      throws Exception {
    DataFile file = writeFile(table, "tag" + writer % 10, (long) writer * roundCount + round);
    long startNanos = System.nanoTime();
    table
        .newFastAppend()
        .appendFile(file)
        .set("tablelog.writer-id", "writer-" + writer)
        .set("tablelog.batch", Integer.toString(round))
        .commit();
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private static DataFile writeFile(Table table, String tag, long fileIndex) throws Exception {
    Record record = GenericRecord.create(table.schema()).copy("tag", tag);
    PartitionKey partition = new PartitionKey(table.spec(), table.schema());
    partition.partition(record);
    String location = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
    DataWriter<Record> output =
        Parquet.writeData(table.io().newOutputFile(location))
            .forTable(table)
            .withPartition(partition)
            .createWriterFunc(GenericParquetWriter::create)
            .build();
    try (output) {
      for (int row = 0; row < ROW_COUNT; row++) {
        output.write(record.copy("id", fileIndex * ROW_COUNT + row));
      }
    }
    return output.toDataFile();
  }
}
