package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static io.tablelog.core.expression.Predicates.alwaysTrue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.file.DataFile;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions 1 to 5 are a create, an append, a drop, a create and an append. */
class RecreatedTableTest extends DirectModeFixture {
  private final Table recreated;
  private final List<DataFile> expectedFiles;

  RecreatedTableTest() {
    appendFiles(table, "a", 2);
    catalog.dropTable("tags");
    recreated = catalog.createTable("tags", TestFiles.DEFINITION);
    expectedFiles = appendFiles(recreated, "a", 1);
  }

  @Test
  void startsTheFeedAtItsOwnCreateEntry() {
    assertThat(recreated.readHistory(0, 5))
        .extracting(HistoryEntry::version)
        .containsExactly(4L, 5L);
    assertThat(recreated.readChanges(0, 5, alwaysTrue()))
        .flatExtracting(Change::addedFiles)
        .isEqualTo(expectedFiles);
    assertThat(recreated.readChanges(0, 5, hasTag("a")))
        .flatExtracting(Change::addedFiles)
        .isEqualTo(expectedFiles);
    assertThat(recreated.readChanges(3, 4, alwaysTrue())).hasSize(1);
    assertThat(recreated.readChanges(0, 0, alwaysTrue())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 5", "2, 5", "2, 2", "0, 2"})
  void refusesVersionsOfAnEarlierIncarnation(long afterVersion, long throughVersion) {
    assertThatThrownBy(
            () ->
                recreated.readChanges(afterVersion, throughVersion, alwaysTrue()).iterator().next())
        .isInstanceOf(VersionUnavailableException.class)
        .hasMessageContaining("created again in version 4");
  }

  @Test
  void failsTheFeedOfADroppedTableAtTheDrop() {
    Iterator<Change> changes = table.readChanges(0, 5, alwaysTrue()).iterator();
    assertThat(changes.next().entry().version()).isEqualTo(1);
    assertThat(changes.next().entry().version()).isEqualTo(2);
    assertThatThrownBy(changes::next).isInstanceOf(TableNotFoundException.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4})
  void refusesVersionsOfALaterIncarnation(long afterVersion) {
    assertThatThrownBy(() -> table.readChanges(afterVersion, 5, alwaysTrue()).iterator().next())
        .isInstanceOf(TableNotFoundException.class);
  }

  @Test
  void reportsOnlyReadableVersionsAsRetained() {
    assertThatThrownBy(() -> recreated.getSnapshotAt(6))
        .isInstanceOf(VersionUnavailableException.class)
        .hasMessageContaining("the retained versions are 4 to 5");
    catalog.dropTable("tags");
    assertThatThrownBy(() -> recreated.getSnapshotAt(7))
        .hasMessageContaining("the table does not exist");
  }
}
