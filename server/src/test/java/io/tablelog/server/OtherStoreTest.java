package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.client.Committed;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.Table;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.file.DataFile;
import io.tablelog.server.access.TlsFiles;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client has the server's warehouse location, but in another store. */
@Tag("slow")
class OtherStoreTest extends ServerFixture {
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void deniesItsCommit(boolean isCopy, boolean hasDiverged) throws IOException {
    TableServer server = startServer(configureServer());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    ObjectStore other = createOtherStore(isCopy);
    if (hasDiverged) {
      appendBatch(
          closeLater(configureClient().setObjectStore(other).build()).loadTable(TABLE), "copy", 1);
    }
    Table misconfigured =
        closeLater(configureClient(server.getAddress()).setObjectStore(other).build())
            .loadTable(TABLE);

    assertThatThrownBy(() -> appendBatch(misconfigured, "loader", 1))
        .isInstanceOf(PermissionDeniedException.class)
        .hasMessageContaining("another store");
    assertThat(appendBatch(table, "loader", 1)).isEqualTo(new Committed(2, false));
  }

  @Test
  void deniesItsCleanup() throws IOException {
    TableServer server = startServer(configureServer());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    ObjectStore other = createOtherStore(/* isCopy= */ false);
    Table otherTable =
        closeLater(configureClient().setObjectStore(other).build()).createTable(TABLE, DEFINITION);
    for (int batchNumber = 1; batchNumber <= 3; batchNumber++) {
      appendBatch(table, "loader", batchNumber);
      appendBatch(otherTable, "loader", batchNumber);
    }
    Catalog misconfigured =
        closeLater(configureClient(server.getAddress()).setObjectStore(other).build());

    assertThatThrownBy(
            () ->
                misconfigured.cleanupTable(
                    TABLE, CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withFullSweep(true)))
        .hasMessageContaining("another store");

    assertThat(openClient(server).loadTable(TABLE).getSnapshotAt(2).getRowCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksARestartedServerAgain(boolean hasMoved) throws IOException {
    TableServer server = startServer(configureServer());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    appendBatch(table, "loader", 1);
    int port = HostAndPort.fromString(server.getAddress()).getPort();
    server.close();
    startServer(
        configureServer()
            .setPort(port)
            .setObjectStore(hasMoved ? createOtherStore(/* isCopy= */ true) : store));

    if (hasMoved) {
      assertThatThrownBy(() -> appendBatch(table, "loader", 2))
          .hasStackTraceContaining("another store");
    } else {
      appendBatch(table, "loader", 2);
    }

    assertThat(table.getSnapshot().getRowCount()).isEqualTo(hasMoved ? 1 : 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deniesABatchOfWhichAMovedServerHasOnlyTheFirstFile(int copiedIndex) throws IOException {
    TableServer server = startServer(configureServer());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    appendBatch(table, "loader", 1);
    Append append = closeLater(table.beginAppend());
    DataFile first = List.of(writeFile(table, append), writeFile(table, append)).get(copiedIndex);
    server.close();
    ObjectStore copy = createOtherStore(/* isCopy= */ true);
    copy.putObject(TABLE + "/" + first.getPath(), new byte[0]).join();
    startServer(configureServer().setPort(server.getPort()).setObjectStore(copy));

    assertThatThrownBy(append::commitWithoutBatchId).hasStackTraceContaining("another store");
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(1);
  }

  @Test
  void deniesItsCommitsIfItsStoreAnswersAnAbsentLogObjectWithADenial() throws IOException {
    TableServer server = startServer(configureServer());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    ObjectStore other = createOtherStore(/* isCopy= */ false);
    ObjectStore denying =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("getObject")
                    ? CompletableFuture.failedFuture(new StorageException("AccessDenied", false))
                    : method.invoke(other, arguments));
    Table misconfigured =
        closeLater(configureClient(server.getAddress()).setObjectStore(denying).build())
            .loadTable(TABLE);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> appendBatch(misconfigured, "loader", 1))
          .hasStackTraceContaining("another store");
    }
    assertThat(table.getSnapshot().getRowCount()).isZero();
  }

  /** The lookups of data files are held, so most commits must be checked without one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksTheBacklogOfARestartWithOneLogObject(boolean hasMoved) throws Exception {
    TableServer server = startServer(configureServer());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    appendBatch(table, "loader", 1);
    List<Append> appends = Stream.generate(table::beginAppend).limit(100).toList();
    appends.forEach(append -> writeFile(table, closeLater(append)));
    server.close();
    ObjectStore target = hasMoved ? createOtherStore(/* isCopy= */ true) : store;
    CompletableFuture<Void> released = new CompletableFuture<>();
    ObjectStore counting =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("headObject")
                  && arguments[0] instanceof String key
                  && key.contains("/data/")) {
                return released.thenCompose(unused -> target.headObject(key));
              }
              return method.invoke(target, arguments);
            });
    TableServer restarted =
        startServer(configureServer().setPort(server.getPort()).setObjectStore(counting));
    Table other =
        closeLater(configureClient(restarted.getAddress()).setObjectStore(target).build())
            .loadTable(TABLE);

    List<CompletableFuture<Committed>> commits =
        IntStream.range(0, appends.size())
            .mapToObj(index -> appends.get(index).commitBatchAsync(BatchId.of("w" + index, 1)))
            .toList();
    for (int count = 0;
        count < 2000 && commits.stream().filter(CompletableFuture::isDone).count() < 90;
        count++) {
      // Each lease takes a log object.
      other.beginTransaction().close();
      Thread.sleep(10);
    }
    assertThat(commits).filteredOn(CompletableFuture::isDone).hasSizeGreaterThanOrEqualTo(90);
    released.complete(null);

    for (CompletableFuture<Committed> commit : commits) {
      if (hasMoved) {
        assertThatThrownBy(commit::join).hasStackTraceContaining("another store");
      } else {
        assertThat(commit.join().version()).isGreaterThan(2);
      }
    }
    assertThat(other.getSnapshot().getRowCount()).isEqualTo(hasMoved ? 1 : 101);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsNothingToTheListedServerOfTheOriginal(boolean hasToken, @TempDir Path directory)
      throws Exception {
    closeLater(configureClient().build()).createTable(TABLE, DEFINITION);
    Path chain = directory.resolve("chain.pem");
    TableServer server = startListedServer(store, chain);
    Catalog original =
        closeLater(configureClient().setTrustedCertificates(chain).setToken("secret").build());
    waitUntil(() -> original.listServers().contains(server.getAddress()));
    assertThat(original.listTables()).containsExactly(TABLE);
    ObjectStore other = copyWarehouse();
    CatalogBuilder builder = configureClient().setTrustedCertificates(chain).setObjectStore(other);
    Catalog copy = closeLater((hasToken ? builder.setToken("secret") : builder).build());

    if (hasToken) {
      assertThatThrownBy(() -> copy.dropTable(TABLE)).hasMessageContaining("another store");
    } else {
      copy.dropTable(TABLE);
      assertThat(copy.listTables()).isEmpty();
    }

    assertThat(original.listTables()).containsExactly(TABLE);
  }

  /** The server's writes of a proof either fail or never complete. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsWithoutAProofOnlyWhileTheHeadsAreEqual(boolean isStalled, @TempDir Path directory)
      throws Exception {
    Catalog direct = closeLater(configureClient().setServers(List.of("none")).build());
    Table table = direct.createTable(TABLE, DEFINITION);
    appendBatch(table, "loader", 1);
    ObjectStore failing =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("putObject")
                  && ((String) arguments[0]).contains("/store_proofs/")) {
                return isStalled
                    ? new CompletableFuture<>()
                    : CompletableFuture.failedFuture(new StorageException("HTTP 507", true));
              }
              return method.invoke(store, arguments);
            });
    Path chain = directory.resolve("chain.pem");
    TableServer server = startListedServer(failing, chain);
    waitUntil(() -> direct.listServers().contains(server.getAddress()));
    ObjectStore other = copyWarehouse();
    Supplier<CatalogBuilder> configureReader =
        () -> configureClient().setTrustedCertificates(chain).setToken("secret");

    Catalog reader = closeLater(configureReader.get().build());
    assertThat(reader.listTables()).containsExactly(TABLE);
    assertThat(reader.loadTable(TABLE).getSnapshot().getRowCount()).isEqualTo(1);
    assertThatThrownBy(() -> reader.loadTable("absent")).isInstanceOf(TableNotFoundException.class);

    // The timeout also covers the 2 s for which discovery waits for a proof.
    Catalog copy =
        closeLater(
            configureReader
                .get()
                .setObjectStore(other)
                .setRequestTimeout(Duration.ofSeconds(3))
                .build());
    assertThatThrownBy(() -> copy.dropTable(TABLE)).isInstanceOf(TablelogException.class);
    assertThat(direct.listTables()).containsExactly(TABLE);
    // Either store may be ahead.
    appendBatch(
        isStalled
            ? table
            : closeLater(
                    configureClient().setObjectStore(other).setServers(List.of("none")).build())
                .loadTable(TABLE),
        "loader",
        2);
    assertThatThrownBy(() -> copy.loadTable(TABLE).getSnapshot())
        .isInstanceOf(TableUnavailableException.class);
  }

  private TableServer startListedServer(ObjectStore warehouse, Path chain) throws IOException {
    HeldCertificate certificate =
        new HeldCertificate.Builder().addSubjectAlternativeName("127.0.0.1").rsa2048().build();
    Files.writeString(chain, certificate.certificatePem());
    Path key = Files.writeString(chain.resolveSibling("key.pem"), certificate.privateKeyPkcs8Pem());
    return startServer(
        configureServer()
            .setObjectStore(warehouse)
            .setTls(new TlsFiles(chain, key))
            .setRegistersAddress(true));
  }

  private ObjectStore copyWarehouse() {
    ObjectStore other = createOtherStore(/* isCopy= */ false);
    for (ObjectInfo object : store.listObjects("", "").join().objects()) {
      byte[] bytes = store.getObject(object.key()).join().orElseThrow().bytes();
      other.putObject(object.key(), bytes).join();
    }
    return other;
  }

  private ObjectStore createOtherStore(boolean isCopy) {
    MemoryObjectStore objects = new MemoryObjectStore(InstantSource.system());
    ObjectStore other =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.invoke(method.getName().equals("getLocation") ? store : objects, arguments));
    if (isCopy) {
      for (ObjectInfo object : store.listObjects(TABLE + "/log/", "").join().objects()) {
        other
            .putObject(object.key(), store.getObject(object.key()).join().orElseThrow().bytes())
            .join();
      }
    }
    return other;
  }
}
