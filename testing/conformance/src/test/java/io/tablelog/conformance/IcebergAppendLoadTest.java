package io.tablelog.conformance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Appends that exceed a log record or the heap, or outnumber a server's threads. */
@Tag("slow")
class IcebergAppendLoadTest extends IcebergAppendFixture {
  @Test
  void commitsAFileListThatExceedsALogRecord() throws IOException {
    int columnCount = 30;
    int fileCount = 1200;
    catalog.dropTable(TABLE);
    table =
        catalog.createTable(
            TABLE,
            TableDefinition.parseText(
                IntStream.range(0, columnCount)
                    .mapToObj("c%d string"::formatted)
                    .collect(joining(", "))));
    view = loadView(server, Map.of());
    Path template = Path.of(view.location(), "template.parquet");
    DataWriter<Record> writer =
        Parquet.writeData(view.io().newOutputFile(template.toString()))
            .forTable(view)
            .createWriterFunc(GenericParquetWriter::create)
            .build();
    try (writer) {
      for (String letter : List.of("a", "z")) {
        Record record = GenericRecord.create(view.schema());
        IntStream.range(0, columnCount).forEach(index -> record.set(index, letter.repeat(64)));
        writer.write(record);
      }
    }

    assertResponse(sendRequest(prepareCopies(writer.toDataFile(), fileCount)), 200, "");
    assertThat(table.getSnapshot().getFileCount()).isEqualTo(fileCount);
    assertThat(table.verifyTable().problems()).isEmpty();
  }

  @Test
  void commitsConcurrentFilesWhosePagesExceedTheHeapTogether() throws IOException {
    long requestCount = 8;
    int fileCount = 8;
    String text = "é".repeat(5000);
    long rowCount = Runtime.getRuntime().maxMemory() / 32 / (2L * text.length());
    table.alterTable(SchemaChange.setPartitioning(""));
    view = loadView(server, Map.of());
    DataWriter<Record> writer =
        Parquet.writeData(view.io().newOutputFile(view.location() + "/template.parquet"))
            .forTable(view)
            .set("parquet.enable.dictionary", "false")
            .set(TableProperties.PARQUET_PAGE_SIZE_BYTES, "" + (1 << 30))
            .set(TableProperties.PARQUET_PAGE_ROW_LIMIT, "" + (1 << 30))
            .set(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, "" + (1 << 30))
            .createWriterFunc(GenericParquetWriter::create)
            .build();
    try (writer) {
      for (int id = 0; id < rowCount; id++) {
        writer.write(GenericRecord.create(view.schema()).copy("id", id, "tag", id + text));
      }
    }
    List<String> bodies = new ArrayList<>();
    for (int index = 0; index < requestCount; index++) {
      bodies.add(prepareCopies(writer.toDataFile(), fileCount));
    }

    List<CompletableFuture<HttpResponse<String>>> responses =
        bodies.stream().map(body -> startRequest(server, body)).toList();
    responses.forEach(response -> assertResponse(response.join(), 200, ""));
    assertThat(table.getSnapshot().getFileCount()).isEqualTo(requestCount * fileCount);
  }

  @Test
  void commitsBesideAppendsThatWaitForAReservation() {
    int requestCount = 130;
    List<String> bodies = new ArrayList<>();
    for (int id = 0; id < requestCount; id++) {
      bodies.add(prepareRequest(beginAppend(writeFile(id, "reserved"))));
    }
    DataFile unreserved = writeFile(requestCount, "other");
    List<CompletableFuture<HttpResponse<String>>> responses = new ArrayList<>();
    try (Transaction transaction = table.beginTransaction()) {
      transaction.reserveRows(Predicates.equal("tag", "reserved"), Duration.ofMinutes(2));
      for (String body : bodies) {
        responses.add(pauseRequest(server, body).releaseRequest());
      }
      beginAppend(unreserved).commit();
      assertThat(readIds()).containsExactly(requestCount);
    }
    responses.forEach(response -> assertResponse(response.join(), 200, ""));
    assertThat(readIds()).hasSize(requestCount + 1);
  }

  private String prepareCopies(DataFile template, int fileCount) throws IOException {
    Path source = Path.of(template.location());
    AppendFiles append = beginAppend();
    for (int index = 0; index < fileCount; index++) {
      Path copy = Files.copy(source, source.resolveSibling(UUID.randomUUID() + ".parquet"));
      append.appendFile(
          DataFiles.builder(view.spec()).copy(template).withPath(copy.toString()).build());
    }
    return prepareRequest(append);
  }
}
