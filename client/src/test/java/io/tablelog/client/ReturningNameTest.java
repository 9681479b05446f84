package io.tablelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.internal.catalog.NamedVersions;
import io.tablelog.client.internal.catalog.TablePredecessors;
import io.tablelog.core.catalog.LegacyCatalogEntries;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.format.DirectoryEntry;
import io.tablelog.core.log.LogFile;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.testing.KnownBugs;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The version bound of a name that a table gives up and takes again. */
class ReturningNameTest extends DirectModeFixture {
  /** Afterwards, neither the directory nor the entry of the earlier table has the name "users". */
  @BeforeEach
  void replaceTableAtVersion2() {
    catalog.renameTable("tags", "users");
    catalog.renameTable("users", "former");
    catalog.createTable("staging", TestFiles.DEFINITION);
    catalog.renameTable("staging", "users");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void keepsTheBoundAfterRenamesBackToTheName(int interimNameCount) {
    String name = "users";
    for (int index = 0; index < interimNameCount; index++) {
      catalog.renameTable(name, "interim" + index);
      name = "interim" + index;
    }
    catalog.renameTable(name, "users");

    assertThat(findRefusal("users", 2)).get().asString().endsWith("up to version 2");
    assertThat(findRefusal("users", 3)).isEmpty();
  }

  @Test
  void appliesTheBoundToNoOtherName() {
    for (int cycleCount = 0; cycleCount < 2; cycleCount++) {
      catalog.renameTable("users", "interim");
      assertThat(findRefusal("interim", 1)).isEmpty();
      catalog.renameTable("interim", "users");
      assertThat(findRefusal("users", 2)).isPresent();
    }
  }

  @Test
  void raisesTheBoundIfAnotherTableHadTheNameMeanwhile() {
    catalog.renameTable("users", "interim");
    catalog.renameTable("former", "users");
    catalog.renameTable("users", "former");
    catalog.renameTable("interim", "users");

    assertThat(findRefusal("users", 4)).get().asString().endsWith("up to version 4");
  }

  @Test
  void keepsTheBoundOfAFormerNameAcrossAPromotion() {
    try (Catalog standby = promoteAsInterim()) {
      standby.renameTable("interim", "users");

      assertThat(findRefusal(standby, "users", 2)).get().asString().endsWith("up to version 2");
      assertThat(findRefusal(standby, "users", 3)).isEmpty();
    }
  }

  @Test
  void boundsAnotherTableThatTakesAFormerNameOfAPromotedOne() throws Exception {
    try (Catalog standby = promoteAsInterim()) {
      standby.createTable("users", TestFiles.DEFINITION);
      Optional<String> refusal = findRefusal(standby, "users", 1);

      standby.upgradeWarehouse();

      assertThat(findRefusal(standby, "users", 2)).isPresent();
      KnownBugs.expectFailure(
          "op4-name-bound-missing-until-upgrade-warehouse",
          "Expecting Optional to contain a value",
          () -> assertThat(refusal).isPresent());
    }
  }

  /** Like release 0.2.0, a new catalog has no record that "former" once had the name. */
  @Test
  void restoresTheBoundFromTheLogsOfTheTables() {
    deleteCatalogLog();

    try (Catalog upgraded = Catalog.builder().setObjectStore(store).build()) {
      upgraded.upgradeWarehouse();

      assertThat(findRefusal(upgraded, "users", 2)).get().asString().endsWith("up to version 2");
      assertThat(findRefusal(upgraded, "users", 3)).isEmpty();
      assertThat(findRefusal(upgraded, "former", 1)).isEmpty();
      upgraded.renameTable("users", "interim");
      upgraded.renameTable("interim", "users");
      assertThat(findRefusal(upgraded, "users", 2)).isPresent();
    }
  }

  @Test
  void restoresTheBoundsBesideADamagedLog() {
    catalog.createTable("damaged", TestFiles.DEFINITION);
    catalog.renameTable("damaged", "renamed");
    store.putObject("damaged/" + LogFile.getKey(2), new byte[1]).join();

    catalog.upgradeWarehouse();

    assertThat(findRefusal("users", 2)).isPresent();
  }

  @Test
  void restoresTheBoundsBesideADeniedLog() {
    catalog.createTable("denied", TestFiles.DEFINITION);
    catalog.renameTable("denied", "renamed");
    deleteCatalogLog();
    AtomicBoolean isDenied = new AtomicBoolean();
    AtomicInteger denialCount = new AtomicInteger();
    ObjectStore restricted =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (isDenied.get()
                  && method.getName().equals("getObject")
                  && arguments[0].equals("denied/" + LogFile.getKey(2))) {
                denialCount.incrementAndGet();
                return CompletableFuture.failedFuture(
                    new StorageException("GET failed", "HTTP 403 AccessDenied", false, null));
              }
              return method.invoke(store, arguments);
            });

    try (Catalog upgraded = Catalog.builder().setObjectStore(restricted).build()) {
      // The engine caches the head, so that only the replay of the renames is denied.
      var unused = upgraded.loadTable("denied/");
      isDenied.set(true);

      upgraded.upgradeWarehouse();

      assertThat(denialCount).hasPositiveValue();
      assertThat(findRefusal(upgraded, "users", 2)).get().asString().endsWith("up to version 2");
    }
  }

  @Test
  void keepsTheBoundWhileAViewHasTheName() {
    catalog.renameTable("users", "interim");
    catalog.createView(new View("users", "duckdb", "SELECT 1", Map.of()));
    catalog.dropView("users");
    catalog.createTable("users", TestFiles.DEFINITION);

    assertThat(findRefusal("users", 2)).get().asString().endsWith("up to version 2");
    assertThat(findRefusal("users", 3)).isEmpty();
  }

  @Test
  void keepsTheBoundOfMoreThan8FormerNames() {
    String name = "users";
    for (int index = 0; index < 12; index++) {
      catalog.renameTable(name, "interim" + index);
      name = "interim" + index;
    }
    catalog.createTable("users", TestFiles.DEFINITION);
    catalog.createTable("unrelated", TestFiles.DEFINITION);

    assertThat(findRefusal("users", 2)).isPresent();
    assertThat(findRefusal("unrelated", 1)).isEmpty();
  }

  @Test
  void keepsMoreThan8InheritedBounds() {
    String name = "users";
    for (int index = 0; index < 9; index++) {
      catalog.createTable("interim" + index, TestFiles.DEFINITION);
      catalog.dropTable("interim" + index);
      catalog.renameTable(name, "interim" + index);
      name = "interim" + index;
    }
    catalog.renameTable(name, "users");

    assertThat(findRefusal("users", 2)).get().asString().endsWith("up to version 2");
  }

  @Test
  void restoresTheBoundOfANameWithoutATable() {
    try (Catalog standby = promoteAsInterim()) {
      standby.upgradeWarehouse();
      standby.createTable("users", TestFiles.DEFINITION);

      assertThat(findRefusal(standby, "users", 2)).isPresent();
    }
  }

  @Test
  void changesNoCompleteBoundOfANameWithoutATableInAnUpgrade() {
    catalog.renameTable("users", "interim");
    List<ObjectInfo> expectedObjects = store.listObjects("catalog.log/", "").join().objects();

    catalog.upgradeWarehouse();

    assertThat(store.listObjects("catalog.log/", "").join().objects()).isEqualTo(expectedObjects);
  }

  @Test
  void changesNoCompleteBoundInAnUpgrade() {
    catalog.renameTable("former", "archive");
    catalog.dropTable("archive");
    catalog.createTable("next", TestFiles.DEFINITION);
    catalog.renameTable("next", "archive");
    List<ObjectInfo> expectedObjects = store.listObjects("catalog.log/", "").join().objects();

    catalog.upgradeWarehouse();

    assertThat(store.listObjects("catalog.log/", "").join().objects()).isEqualTo(expectedObjects);
  }

  @Test
  void limitsTheFormerNamesOfAnEntryAlsoInAnUpgrade() {
    String directory = catalog.resolveDirectory(renameRepeatedly("users", 100));
    DirectoryEntry entry = readEntry(directory);

    catalog.upgradeWarehouse();

    assertThat(entry.getUnlistedFormerNamesList()).hasSize(64).endsWith("interim90");
    assertThat(readEntry(directory)).isEqualTo(entry);
  }

  @Test
  void limitsTheInheritedBoundsOfAnEntry() {
    String name = "users";
    for (int index = 0; index < 70; index++) {
      catalog.createTable("interim" + index, TestFiles.DEFINITION);
      catalog.dropTable("interim" + index);
      catalog.renameTable(name, "interim" + index);
      name = "interim" + index;
    }

    assertThat(readEntry("staging").getVersionBounds().getInheritedBoundsList()).hasSize(64);
    assertThat(findRefusal(name, 1)).isPresent();
  }

  @Test
  void keepsTheBoundOf72FormerNames() {
    renameRepeatedly("users", 72);
    catalog.createTable("users", TestFiles.DEFINITION);

    assertThat(findRefusal("users", 2)).isPresent();
  }

  @Test
  void keepsTheBoundOf73FormerNames() throws Exception {
    renameRepeatedly("users", 73);
    catalog.createTable("users", TestFiles.DEFINITION);
    Optional<String> refusal = findRefusal("users", 2);

    catalog.upgradeWarehouse();

    assertThat(findRefusal("users", 2)).isPresent();
    KnownBugs.expectFailure(
        "op4-name-bound-missing-until-upgrade-warehouse",
        "Expecting Optional to contain a value",
        () -> assertThat(refusal).isPresent());
  }

  @Test
  void keepsTheRestoredBoundOfAnInitialNameAfterExpiry() {
    String reference = createRenamedTable();
    deleteCatalogLog();

    try (Catalog upgraded = Catalog.builder().setObjectStore(store).build()) {
      upgraded.upgradeWarehouse();
      expireRenamedTable(upgraded, reference);
      upgraded.createTable("sales.users", TestFiles.DEFINITION);

      assertThat(findRefusal(upgraded, "sales.users", 1)).isPresent();
    }
  }

  @Test
  void restoresTheBoundOfANameWhoseEntryWasRemoved() throws Exception {
    expireRenamedTable(catalog, createRenamedTable());
    deleteCatalogLog();

    try (Catalog upgraded = Catalog.builder().setObjectStore(store).build()) {
      upgraded.upgradeWarehouse();
      upgraded.createTable("sales.users", TestFiles.DEFINITION);
      Optional<String> refusal = findRefusal(upgraded, "sales.users", 1);

      upgraded.upgradeWarehouse();

      assertThat(findRefusal(upgraded, "sales.users", 1)).isPresent();
      KnownBugs.expectFailure(
          "op4-name-bound-missing-until-upgrade-warehouse",
          "Expecting Optional to contain a value",
          () -> assertThat(refusal).isPresent());
    }
  }

  @Test
  void keepsAnUnknownBoundAfterThePredecessorExpires() {
    String reference = inheritUnknownBound().getReference();
    catalog.renameTable("users", "archive");
    catalog.createTable("users", TestFiles.DEFINITION);
    catalog.dropTable("archive");
    catalog.renameTable("former", "archive");
    catalog.renameTable("archive", "former");
    catalog.createTable("archive", TestFiles.DEFINITION);

    var unused =
        catalog.cleanupTable(reference, CleanupOptions.DEFAULT.withRetention(Duration.ZERO));

    assertThat(findRefusal("users", 1)).isPresent();
  }

  @Test
  void replacesAnInheritedUnknownBoundInAnUpgrade() throws Exception {
    String reference = inheritUnknownBound().getReference();

    catalog.upgradeWarehouse();

    assertThat(findRefusal("users", 2)).isPresent();
    assertThat(findRefusal(catalog, reference, 100)).isEmpty();
    KnownBugs.expectFailure(
        "op4-name-bound-missing-until-upgrade-warehouse",
        "up to a version that is unknown",
        () -> assertThat(findRefusal("users", 100)).isEmpty());
  }

  /** Creates the table "users" after a rename of its predecessor by release 0.2.0. */
  private Table inheritUnknownBound() {
    catalog.renameTable("users", "legacy");
    LegacyCatalogEntries.clearVersionBounds(catalog.getAsync().getCatalogLog(), "staging");
    return catalog.createTable("users", TestFiles.DEFINITION);
  }

  /** Returns the reference of "sales.archive", whose numbered directory began as "sales.users". */
  private String createRenamedTable() {
    catalog.createNamespace("sales");
    String reference = catalog.createTable("sales.users", TestFiles.DEFINITION).getReference();
    catalog.renameTable("sales.users", "sales.archive");
    return reference;
  }

  private static void expireRenamedTable(Catalog warehouse, String reference) {
    warehouse.dropTable("sales.archive");
    warehouse.createTable("sales.orders", TestFiles.DEFINITION);
    warehouse.renameTable("sales.orders", "sales.archive");
    var unused =
        warehouse.cleanupTable(reference, CleanupOptions.DEFAULT.withRetention(Duration.ZERO));
  }

  /** Returns the table's name after {@code renameCount} renames to unused names. */
  @CanIgnoreReturnValue
  private String renameRepeatedly(String initialName, int renameCount) {
    String name = initialName;
    for (int index = 0; index < renameCount; index++) {
      catalog.renameTable(name, "interim" + index);
      name = "interim" + index;
    }
    return name;
  }

  private DirectoryEntry readEntry(String directory) {
    return catalog.getAsync().getCatalogLog().readState().join().findEntry(directory).orElseThrow();
  }

  private void deleteCatalogLog() {
    store
        .deleteObjects(
            store.listObjects("catalog.log/", "").join().objects().stream()
                .map(ObjectInfo::key)
                .toList())
        .join();
  }

  private Catalog promoteAsInterim() {
    catalog.renameTable("users", "interim");
    Catalog standby =
        Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build();
    try (Backup backup = Backup.openBackup(catalog, "interim", standby)) {
      var unused = backup.copyChanges();
    }
    // The promotion copies the fence in a second pass, which must keep the bounds.
    ReplicaPromotion.findReplica(standby, "interim").promoteAfterFence(catalog);
    return standby;
  }

  private static Optional<String> findRefusal(Catalog warehouse, String name, long afterVersion) {
    return NamedVersions.findRefusal(
        warehouse, name, warehouse.resolveDirectory(name), afterVersion);
  }

  private Optional<String> findRefusal(String name, long afterVersion) {
    return TablePredecessors.findStartRefusal(catalog.loadTable(name), afterVersion);
  }
}
