package io.tablelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import io.tablelog.client.internal.catalog.NamedVersions;
import io.tablelog.client.internal.catalog.TablePredecessors;
import io.tablelog.client.internal.replica.Replica;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The names, versions and storage rights of a table around its promotion. */
class PromotedTableTest extends DirectModeFixture {
  private final Closer closer = Closer.create();

  @AfterEach
  void closeCatalogs() throws IOException {
    closer.close();
  }

  @Test
  void refusesToStartAfterAVersionThatAForcedPromotionMayHaveLost() {
    appendFiles(catalog, 1);
    Catalog standby = copyTable(catalog);
    ReplicaPromotion.findReplica(standby, "tags").promoteWithoutFence();
    appendFiles(standby, 3);

    assertThat(findRefusal(standby, 2)).isEmpty();
    assertThat(findRefusal(standby, 3)).get().asString().contains("forced promotion at version 2");
    assertThat(NamedVersions.findRefusal(standby, "tags/", "tags", 3)).isEmpty();

    Catalog failback = copyTable(standby);
    ReplicaPromotion.findReplica(failback, "tags").promoteAfterFence(standby);
    assertThat(findRefusal(failback, 2)).isEmpty();
    assertThat(findRefusal(failback, 3)).isPresent();
  }

  @Test
  void refusesALostVersionInATableThatWasCreatedAgain() {
    Catalog standby = copyTable(catalog);
    ReplicaPromotion.findReplica(standby, "tags").promoteWithoutFence();
    standby.dropTable("tags");
    standby.createTable("tags", TestFiles.DEFINITION);
    appendFiles(standby, 1);

    assertThat(findRefusal(standby, 4)).isPresent();
  }

  @Test
  void refusesTheVersionsOfAnEarlierTableOfTheNameInTheSource() {
    appendFiles(catalog, 2);
    catalog.dropTable("tags");
    catalog.createTable("next", TestFiles.DEFINITION);
    catalog.renameTable("next", "tags");
    appendFiles(catalog, 3);

    Catalog source = catalog;
    for (int promotionCount = 0; promotionCount < 2; promotionCount++) {
      Catalog standby = copyTable(source);
      ReplicaPromotion.findReplica(standby, "tags").promoteAfterFence(source);

      assertThat(findRefusal(standby, 3)).get().asString().contains("up to version 3");
      assertThat(findRefusal(standby, 4)).isEmpty();
      source = standby;
    }
  }

  @Test
  void readsTheVersionBoundAfterACopyThatCouldNotReadTheCatalog() {
    catalog.dropTable("tags");
    catalog.createTable("next", TestFiles.DEFINITION);
    catalog.renameTable("next", "tags");
    ObjectStore warehouse = catalog.getObjectStore();
    Catalog restricted =
        openCatalog(
            Reflection.newProxy(
                ObjectStore.class,
                (proxy, method, arguments) ->
                    method.getName().equals("getObject")
                            && arguments[0].toString().startsWith("catalog.log/")
                        ? CompletableFuture.failedFuture(
                            new StorageException(
                                "GET failed", "HTTP 403 AccessDenied", false, null))
                        : method.invoke(warehouse, arguments)));
    Catalog standby = openCatalog(new MemoryObjectStore(InstantSource.system()));
    try (Backup backup = Backup.openBackup(restricted, "next/", standby)) {
      var unused = backup.copyChanges();
    }

    ReplicaPromotion.findReplica(standby, "tags").promoteAfterFence(catalog);

    assertThat(findRefusal(standby, 1)).isPresent();
  }

  @Test
  void refusesARenameOntoTheNameOfAReplica() {
    Catalog standby = copyTable(catalog);
    standby.createTable("next", TestFiles.DEFINITION);

    assertThatThrownBy(() -> standby.renameTable("next", "tags"))
        .isInstanceOf(TableExistsException.class)
        .hasMessageContaining("replica");
  }

  @Test
  void startsAtAnyVersionAfterPlannedPromotions() {
    Catalog source = catalog;
    for (int appendCount : new int[] {1, 0, 1}) {
      source.loadTable("tags").openLease(Duration.ofHours(1)).close();
      Catalog standby = copyTable(source);
      ReplicaPromotion.findReplica(standby, "tags").promoteAfterFence(source);
      appendFiles(standby, appendCount);
      source = standby;
    }
    appendFiles(source, 1);

    for (long version = 0; version <= 4; version++) {
      assertThat(findRefusal(source, version)).isEmpty();
    }
  }

  @Test
  void refusesTheVersionsOfAnotherReplicaForWhichTheSourceWasFenced() {
    ReplicaPromotion.findReplica(copyTable(catalog), "tags").promoteAfterFence(catalog);
    Catalog second = copyTable(catalog);
    ReplicaPromotion.findReplica(second, "tags").promoteWithoutFence();
    appendFiles(second, 1);

    assertThat(findRefusal(second, 2)).isPresent();
  }

  @Test
  void namesTheReplicaWhenAFenceRefusesARename() {
    ReplicaPromotion.findReplica(copyTable(catalog), "tags").promoteAfterFence(catalog);

    assertThatThrownBy(() -> catalog.renameTable("tags", "former"))
        .isInstanceOf(TableDroppedException.class)
        .hasMessageContaining("promoted");
  }

  @Test
  void promotesWithARoleThatMayNotDeleteTheCopyOfTheFirstLogObject() {
    appendFiles(catalog, 1);
    ObjectStore target = copyTable(catalog).getObjectStore();
    Catalog standby =
        openCatalog(
            Reflection.newProxy(
                ObjectStore.class,
                (proxy, method, arguments) ->
                    method.getName().equals("deleteObjects")
                            && arguments[0].toString().contains(Replica.FIRST_OBJECT_KEY)
                        ? CompletableFuture.failedFuture(
                            new StorageException("DELETE failed", "AccessDenied", false, null))
                        : method.invoke(target, arguments)));

    for (int run = 0; run < 2; run++) {
      assertThat(ReplicaPromotion.findReplica(standby, "tags").promoteAfterFence(catalog))
          .isEqualTo(2);
    }

    assertThat(target.getObject("tags/" + Replica.FIRST_OBJECT_KEY).join().orElseThrow().bytes())
        .isEmpty();
    assertThat(standby.loadTable("tags").verifyTable().problems()).isEmpty();
  }

  private static Optional<String> findRefusal(Catalog reader, long afterVersion) {
    return TablePredecessors.findStartRefusal(reader.loadTable("tags"), afterVersion);
  }

  private Catalog copyTable(Catalog source) {
    Catalog target = openCatalog(new MemoryObjectStore(InstantSource.system()));
    try (Backup backup = Backup.openBackup(source, "tags", target)) {
      var unused = backup.copyChanges();
    }
    return target;
  }

  private Catalog openCatalog(ObjectStore warehouse) {
    Catalog opened = Catalog.builder().setObjectStore(warehouse).build();
    closer.register(opened::close);
    return opened;
  }

  private static void appendFiles(Catalog writer, int commitCount) {
    Table written = writer.loadTable("tags");
    for (int index = 0; index < commitCount; index++) {
      try (Append append = written.beginAppend()) {
        TestFiles.storeFiles(written, TestFiles.addFiles(append, "a", 1));
        append.commitBatch(BatchId.of("w", written.getSnapshot().getVersion()));
      }
    }
  }
}
