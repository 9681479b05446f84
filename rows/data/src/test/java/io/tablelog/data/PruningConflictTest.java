package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.jobs.importing.ImportMode;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A wrong bound would hide a file from a conflict check as it would from a scan. */
class PruningConflictTest extends WarehouseTest {
  private Table table;

  @Test
  void refusesReaderWhenNanLiesOutsideTheBounds() throws Exception {
    table = createTable("x double");
    List<Predicate> predicates =
        List.of(
            Predicates.notEqual("x", 2.5),
            Predicates.not(Predicates.lessThanOrEqual("x", 10)),
            Predicates.greaterThan("x", 10),
            Predicates.isNaN("x"));
    for (Predicate predicate : predicates) {
      assertConflict(
          predicate, () -> appendRows(table, List.of(2.5), List.of(Double.NaN), List.of(2.5)));
      assertNoConflict(predicate, () -> appendRows(table, List.of(2.5)));
      // The footer of an imported file has no NaN count.
      String location = "lake" + predicates.indexOf(predicate);
      writeParquet(location + "/0.parquet", "SELECT unnest([2.5, 'NaN'::DOUBLE, 2.5]) AS x");
      assertConflict(predicate, () -> importFiles(location));
    }
  }

  @Test
  void refusesReaderOfTheLastMicrosecond() throws Exception {
    table = createTable("ts timestamp");
    // With this property, the import is the only concurrent commit.
    table.alterTable(SchemaChange.setProperty("iceberg.server-planning", "true"));
    Instant millisecond = Instant.parse("2024-01-01T09:15:00.250Z");
    Instant latest = millisecond.plusNanos(640_000);
    Runnable append = () -> appendRows(table, List.of(latest));
    assertConflict(Predicates.equal("ts", latest), append);
    assertConflict(Predicates.greaterThan("ts", millisecond), append);
    assertNoConflict(Predicates.greaterThan("ts", latest), append);

    writeParquet("lake/0.parquet", "SELECT TIMESTAMP_MS '2024-01-01 09:15:00.250' AS ts");
    assertConflict(Predicates.equal("ts", millisecond), () -> importFiles("lake"));
  }

  @Test
  void refusesReaderOfAStringWhoseBoundIsShortenedInsideACharacter() {
    table = createTable("s string");
    for (String character : List.of("é", "€", "😀")) {
      for (int prefixLength = 0; prefixLength < 4; prefixLength++) {
        String value = "a".repeat(prefixLength) + character.repeat(200);
        assertConflict(Predicates.equal("s", value), () -> appendRows(table, List.of(value)));
      }
    }
  }

  @Test
  void refusesOnlyTheReaderOfTheSameUnusualPartitionValue() {
    table = createTable("tag string", "tag");
    List<String> tags = Arrays.asList("north/east", "north", "50%", "a b", "k=v", "", null);
    for (String tag : tags) {
      Predicate read = tag == null ? Predicates.isNull("tag") : Predicates.equal("tag", tag);
      List<?>[] otherRows =
          tags.stream()
              .filter(other -> tags.indexOf(other) != tags.indexOf(tag))
              .map(other -> createRow(other))
              .toArray(List<?>[]::new);
      assertNoConflict(read, () -> appendRows(table, otherRows));
      assertConflict(read, () -> appendRows(table, createRow(tag)));
    }
  }

  private void assertConflict(Predicate read, Runnable concurrentCommit) {
    try (Transaction transaction = table.beginTransaction()) {
      int fileCount = transaction.scanFiles(read).size();
      concurrentCommit.run();
      assertThat(table.getSnapshot().scanFiles(read)).hasSize(fileCount + 1);
      assertThatThrownBy(transaction::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class);
    }
  }

  private void assertNoConflict(Predicate read, Runnable concurrentCommit) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.scanFiles(read);
      concurrentCommit.run();
      assertThat(transaction.commitWithoutBatchId().duplicate()).isFalse();
    }
  }

  private void importFiles(String location) {
    engine
        .importFiles(table, directory.resolve(location).toString(), null, ImportMode.IN_PLACE)
        .commitWithoutBatchId();
  }
}
