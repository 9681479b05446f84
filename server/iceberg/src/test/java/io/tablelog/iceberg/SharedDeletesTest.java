package io.tablelog.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.iceberg.export.ReaderProfile;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.MetadataColumns;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** One object holds the vectors of many files, for the readers that allow it. */
@Tag("slow")
final class SharedDeletesTest extends CatalogFixture {
  private static final ReaderProfile DECLARING_READER = new ReaderProfile("", false, true, false);
  private static final int LARGE_ROW_COUNT = 1 << 20;

  @BeforeEach
  void createTable() {
    table = client.createTable(TABLE, DEFINITION);
  }

  @ParameterizedTest
  @CsvSource({"2, .parquet", "3, .puffin"})
  void writesOneObjectForAllChangedVectorsOfAManifest(int icebergFormat, String suffix) {
    appendFiles(0, 100, 3);
    loadDeclaring(icebergFormat);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());

    BaseTable loaded = loadDeclaring(icebergFormat);

    assertThat(planFiles(loaded.newScan())).isEqualTo(listExpectedFiles());
    assertThat(writtenKeys).filteredOn(key -> key.endsWith(suffix)).hasSize(1);
    assertThat(listKeys("export/deletes/")).isEmpty();
  }

  @Test
  void keepsAnObjectForEachFileInFormat2BesideADeclaringReader() {
    appendFiles(0, 10, 1);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());

    assertThat(listDeleteObjects(loadDeclaring(2))).hasSize(1);
    assertThat(listDeleteObjects(loadTable(server))).hasSize(10);
    assertThat(listDeleteObjects(loadDeclaring(2))).hasSize(1);
  }

  @Test
  void givesEachEntryThePathOfItsFileAsItsBounds() throws IOException {
    appendFiles(0, 1, 2);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
    BaseTable loaded = loadDeclaring(3);
    ManifestFile manifest =
        Iterables.getOnlyElement(loaded.currentSnapshot().deleteManifests(loaded.io()));

    int entryCount = 0;
    try (var entries = ManifestFiles.readDeleteManifest(manifest, loaded.io(), loaded.specs())) {
      for (DeleteFile entry : entries) {
        entryCount++;
        assertThat(entry.lowerBounds())
            .isEqualTo(entry.upperBounds())
            .containsEntry(
                MetadataColumns.DELETE_FILE_PATH.fieldId(),
                UTF_8.encode(entry.referencedDataFile()));
      }
    }
    assertThat(entryCount).isEqualTo(2);
  }

  @Test
  void rewritesOnlyTheObjectOfAChangedVectorAlsoAfterARestore() {
    appendFiles(0, 30, 1, LARGE_ROW_COUNT);
    deleteEveryOtherRow(Predicates.alwaysTrue(), 0);
    long version = table.getSnapshot().getVersion();
    Set<String> initial = listDeleteObjects(loadDeclaring(3));
    assertThat(initial).hasSize(5).allMatch(location -> readByteCount(location) <= 1 << 20);

    deleteEveryOtherRow(Predicates.equal("day", 10L), 1_000);
    BaseTable changed = startLoad(startServer(), TABLE, 3).join();
    checkPuffinObjects(changed);
    assertThat(Sets.difference(listDeleteObjects(changed), initial)).hasSizeBetween(1, 2);

    table.restoreVersion(version);
    checkPuffinObjects(loadDeclaring(3));
    removeFiles(Predicates.equal("day", 20L));
    checkPuffinObjects(loadDeclaring(3));
    BaseTable earlier = startLoad(server, TABLE + ":v" + (version + 1), 3).join();
    table.restoreVersion(version + 1);
    checkPuffinObjects(earlier);
  }

  @Test
  void keepsTheObjectsOfAnExportWhoseVersionHasExpired() {
    appendFiles(0, 2, 600);
    deleteOneRowOfEachFile(Predicates.equal("day", 0L));
    Set<String> initial = listDeleteObjects(loadDeclaring(3));
    server.close();
    removeFiles(Predicates.equal("day", 1L));
    listExportLeases().forEach(lease -> table.releaseLease(lease.id()));
    assertThat(table.runCleanup(CLEANUP.withFullSweep(true)).oldestRetainedVersion()).isEqualTo(4);

    BaseTable loaded = startLoad(startServer(), TABLE, 3).join();

    assertThat(listDeleteObjects(loaded)).isEqualTo(initial);
    checkPuffinObjects(loaded);
  }

  @Test
  void deletesASupersededObjectWhileLoadsContinue() {
    appendFiles(0, 2, 1);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
    String superseded = Iterables.getOnlyElement(listDeleteObjects(loadDeclaring(3)));
    deleteOneRowOfEachFile(Predicates.alwaysTrue());

    waitUntil(
        () -> {
          advanceClock(Duration.ofMinutes(5));
          checkPuffinObjects(loadDeclaring(3));
          table.runCleanup(CLEANUP);
          return store.headObject(getKey(superseded)).join().isEmpty();
        });

    checkPuffinObjects(loadDeclaring(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void erasureDeletesEveryObjectOfTheErasedVersions(int icebergFormat) {
    appendFiles(0, 2, 1);
    deleteOneRowOfEachFile(Predicates.equal("day", 0L));
    loadDeclaring(icebergFormat);
    deleteOneRowOfEachFile(Predicates.equal("day", 0L));
    advanceClock(Duration.ofMinutes(11));
    removeFiles(Predicates.equal("day", 0L));

    loadDeclaring(icebergFormat);
    startLoad(server, TABLE + ":v4", icebergFormat, DECLARING_READER, Duration.ZERO).join();
    assertThat(listDeleteKeys()).isNotEmpty();

    table.runCleanup(CLEANUP.withErasesNow(true));

    assertThat(listDeleteKeys()).isEmpty();
    assertThat(planFiles(loadDeclaring(icebergFormat).newScan())).isEqualTo(listExpectedFiles());
  }

  private List<String> listDeleteKeys() {
    return Stream.of("export/", "metadata/")
        .flatMap(prefix -> listKeys(prefix).stream())
        .filter(key -> key.matches(".*\\.(puffin|parquet)"))
        .toList();
  }

  /** Also deletes the first {@code leadingRowCount} rows. */
  private void deleteEveryOtherRow(Predicate predicate, int leadingRowCount) {
    RoaringBitmap positions =
        RoaringBitmap.bitmapOf(
            IntStream.range(0, LARGE_ROW_COUNT)
                .filter(row -> row % 2 == 0 || row < leadingRowCount)
                .toArray());
    replaceVectors(predicate, file -> positions);
  }

  private long readByteCount(String location) {
    return store.headObject(getKey(location)).join().orElseThrow().byteCount();
  }

  @CanIgnoreReturnValue
  private BaseTable loadDeclaring(int icebergFormat) {
    return startLoad(server, TABLE, icebergFormat, DECLARING_READER, Duration.ZERO).join();
  }

  private static Set<String> listDeleteObjects(BaseTable loaded) {
    Set<String> locations = new HashSet<>();
    loaded
        .newScan()
        .planFiles()
        .forEach(task -> task.deletes().forEach(file -> locations.add(file.location())));
    return locations;
  }
}
