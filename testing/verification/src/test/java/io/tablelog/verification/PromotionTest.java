package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import com.google.common.reflect.Reflection;
import io.tablelog.client.Append;
import io.tablelog.client.Backup;
import io.tablelog.client.Catalog;
import io.tablelog.client.DurableLease;
import io.tablelog.client.ReplicaPromotion;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The log rules of the {@code promote} record. A backup blocks, so it runs on real threads. */
class PromotionTest {
  private final Catalog source = openCatalog();
  private final Catalog target = openCatalog();
  private final Table table = source.createTable("t", TableDefinition.parseText("id bigint"));

  @AfterEach
  void closeCatalogs() {
    source.close();
    target.close();
  }

  @Test
  void closesTheCopiedLeases() {
    DurableLease lease = table.openLease(Duration.ofHours(1));
    copyTable();

    assertThat(forcePromotion().getLeases()).isEmpty();
    lease.close();
  }

  @Test
  void neverReusesTheIdOfALostLease() {
    copyTable();
    DurableLease lostLease = table.openLease(Duration.ofHours(1));

    Table promoted = forcePromotion();

    for (int index = 0; index < 5; index++) {
      try (DurableLease lease = promoted.openLease(Duration.ofHours(1))) {
        assertThat(lease.getId()).isNotEqualTo(lostLease.getId());
      }
    }
  }

  @Test
  void expiresTheVersionsBeforeTheFirstCopy() {
    long version = appendFile(table);
    assertThat(appendFile(table)).isEqualTo(version + 1);
    copyTable();

    Table promoted = forcePromotion();

    assertThatThrownBy(() -> promoted.getSnapshotAt(version))
        .isInstanceOf(VersionUnavailableException.class);
  }

  @Test
  void clearsTheCopiedFence() {
    copyTable();
    long version = ReplicaPromotion.findReplica(target, "t").promoteAfterFence(source);

    assertThat(appendFile(target.loadTable("t"))).isEqualTo(version + 1);
  }

  @Test
  void refusesTheFenceAfterAnImportThatTheReplicaLacks() {
    copyTable();
    DataFile file =
        DataFile.builder().setPath("/lake/0.parquet").setByteCount(1).setRowCount(1).build();

    assertThatThrownBy(
            () -> promoteAfterConcurrentCommit(() -> table.importFiles("/lake", List.of(file))))
        .hasMessageContaining("imported file");

    assertThat(appendFile(table)).isEqualTo(3);
  }

  @Test
  void acceptsTheFenceAfterAnAppendOrACheckedRename() {
    copyTable();

    promoteAfterConcurrentCommit(
        () -> {
          assertThat(appendFile(table)).isEqualTo(2);
          source.renameTable("t", "renamed");
        });

    assertThat(target.loadTable("renamed").getSnapshot().getFileCount()).isEqualTo(1);
  }

  /** Runs {@code commit} after the promotion's first copy, when it claims the table's name. */
  private void promoteAfterConcurrentCommit(Runnable commit) {
    Supplier<CompletableFuture<Void>> committed =
        Suppliers.memoize(
            () -> CompletableFuture.runAsync(commit, task -> new Thread(task).start()));
    ObjectStore warehouse = target.getObjectStore();
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("createIfAbsent")
                        && arguments[0] instanceof String key
                        && key.startsWith("catalog.log/")
                    ? committed
                        .get()
                        .thenCompose(unused -> warehouse.createIfAbsent(key, (byte[]) arguments[1]))
                    : method.invoke(warehouse, arguments));
    try (Catalog promoter = Catalog.builder().setObjectStore(store).build()) {
      ReplicaPromotion.findReplica(promoter, "t").promoteAfterFence(source);
    }
  }

  private static Catalog openCatalog() {
    return Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build();
  }

  private static long appendFile(Table table) {
    try (Append append = table.beginAppend()) {
      String path = append.getFileAllocator().allocatePath();
      table.getObjectStore().putObject(path, new byte[1]).join();
      append.addFiles(
          List.of(DataFile.builder().setPath(path).setByteCount(1).setRowCount(1).build()));
      return append.commitWithoutBatchId().version();
    }
  }

  private void copyTable() {
    try (Backup backup = Backup.openBackup(source, "t", target)) {
      backup.copyChanges();
    }
  }

  private Table forcePromotion() {
    ReplicaPromotion.findReplica(target, "t").promoteWithoutFence();
    return target.loadTable("t");
  }
}
