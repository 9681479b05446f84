package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Append;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.client.DurableLease;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.Table;
import io.tablelog.client.TableCreation;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.message.Capabilities;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.protocol.GrpcConnection;
import io.tablelog.protocol.Wire;
import io.tablelog.server.access.StoredPrincipals;
import io.tablelog.server.access.TlsFiles;
import io.tablelog.server.access.TokenFile;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import okhttp3.tls.HandshakeCertificates;
import okhttp3.tls.HeldCertificate;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SecurityTest extends ServerFixture {
  private final HeldCertificate certificate =
      new HeldCertificate.Builder().addSubjectAlternativeName("127.0.0.1").rsa2048().build();
  private final HttpClient httpClient =
      HttpClient.newBuilder()
          .sslContext(
              new HandshakeCertificates.Builder()
                  .addTrustedCertificate(certificate.certificate())
                  .build()
                  .sslContext())
          .build();
  @TempDir private Path directory;
  private TlsFiles tls;
  private TableServer server;

  @BeforeEach
  void startSecureServer() throws IOException {
    tls =
        new TlsFiles(
            Files.writeString(directory.resolve("chain.pem"), certificate.certificatePem()),
            Files.writeString(directory.resolve("key.pem"), certificate.privateKeyPkcs8Pem()));
    Path tokens =
        writeTokens(
            formatGrant("admin", "*", "admin"),
            formatGrant("stream", TABLE, "write"),
            formatGrant("other", TABLE, "write"),
            formatGrant("dashboard", TABLE, "read"));
    server = startServer(configureServer().setTls(tls).setTokenFile(tokens));
    Catalog admin = openAs("admin");
    admin.createTable(TABLE, DEFINITION);
    admin.createTable("salaries", DEFINITION);
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "1,true", "2,true"})
  void keepsADirectLeaseFromAnotherWriterAfterItsTokenIsReplaced(
      int formatVersion, boolean restartsServer) throws Exception {
    createTable("durable", formatVersion);
    long leaseId =
        closeLater(Catalog.builder().setObjectStore(store).setToken("stream-secret").build())
            .loadTable("durable")
            .openLease(Duration.ofHours(1))
            .getId();
    Path tokens =
        writeTokens(
            formatGrant("new", "durable", "write").replace("\"new\"", "\"stream\""),
            formatGrant("other", "durable", "write"));
    if (restartsServer) {
      server.close();
      server = startServer(configureServer().setTls(tls).setTokenFile(tokens));
    }
    waitUntil(() -> fetchAs("/metrics", "Bearer new-secret").statusCode() == 200);
    Table other = openAs("other").loadTable("durable");

    assertThatThrownBy(() -> other.releaseLease(leaseId))
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> other.renewLease(leaseId))
        .isInstanceOf(PermissionDeniedException.class);
    openAs("new").loadTable("durable").renewLease(leaseId);
  }

  @Test
  void requiresWriteRightForTheAppendCatalog() {
    String path = "/iceberg-append/v1/namespaces/default/tables/" + TABLE;
    assertThat(fetchAs(path, "Bearer dashboard-secret").statusCode()).isEqualTo(403);
    assertThat(fetchAs(path, "Bearer stream-secret").statusCode()).isEqualTo(200);
  }

  @Test
  void letsOnlyAnAdministratorCommitAGroupForOtherPrincipals() {
    Table stream = openAs("stream").loadTable(TABLE);
    long leaseId = stream.openLease(Duration.ofHours(1)).getId();
    GroupedBatch member =
        GroupedBatch.of(BatchId.of("a", 0), "upsert").withLease(leaseId, List.of(1L));

    assertThatThrownBy(() -> commitGroupAs("other", member.withPrincipal("stream", false)))
        .hasCauseInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> commitGroupAs("other", member.withPrincipal("other", true)))
        .hasCauseInstanceOf(PermissionDeniedException.class);
    assertMemberIsDenied(() -> commitGroupAs("other", member));
    assertMemberIsDenied(() -> commitGroupAs("admin", member.withPrincipal("other", false)));
    commitGroupAs("admin", member.withPrincipal("stream", false));
    commitGroupAs("other", GroupedBatch.of(BatchId.of("b", 0), "upsert"));

    assertThat(stream.readHistory(1, 3))
        .extracting(entry -> entry.principal() + " for " + entry.members().get(0).principal())
        .containsExactly("admin for stream", "other for other");
  }

  @Test
  void commitsNothingWithARevokedTokenWhileNoServerRuns() throws Exception {
    long version = appendAfterRevocation(configureDefaults("stream"));

    assertThat(version).isEqualTo(2);
  }

  @Test
  void renewsTheLeaseOfAClientWithATokenWhileNoServerRuns() {
    Table table = closeLater(configureDefaults("stream").build()).loadTable(TABLE);
    long leaseId = table.openLease(Duration.ofHours(1)).getId();
    server.close();
    Table direct = closeLater(Catalog.builder().setObjectStore(store).build()).loadTable(TABLE);
    long sequence = direct.getSnapshot().getLogSequence();

    table.renewLease(leaseId);

    assertThat(direct.getSnapshot().getLogSequence()).isGreaterThan(sequence);
  }

  @Test
  void enforcesARevocationThroughAStorageRoleThatCannotWriteTheLog() throws Exception {
    ObjectStore role =
        injectFailure(
            (method, key) ->
                method.matches("putObject|createIfAbsent")
                    && !key.matches("[^/]+/(data|metadata)/.*"),
            new StorageException("PUT failed", "HTTP 403 AccessDenied", false, null));

    assertThat(appendAfterRevocation(configureFallback("stream").setObjectStore(role)))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "[null]", "[NULL_RIGHT]", "[BLANK_PRINCIPAL]"})
  void namesATokenFileWithInvalidContent(String content) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("other.json"),
            content
                .replace("NULL_RIGHT", formatGrant("job", "*", "read").replace("\"read\"", "null"))
                .replace("BLANK_PRINCIPAL", formatGrant(" ", "*", "read")));

    assertThatThrownBy(() -> new TokenFile(file))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(file.toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToStartWithTheKeyOfAnotherCertificate(boolean usesRsa) throws IOException {
    HeldCertificate.Builder builder = new HeldCertificate.Builder();
    HeldCertificate other = (usesRsa ? builder.rsa2048() : builder.ecdsa256()).build();
    Path key = Files.writeString(directory.resolve("other-key.pem"), other.privateKeyPkcs8Pem());
    Path chain = Files.writeString(directory.resolve("other-chain.pem"), other.certificatePem());

    assertThatThrownBy(
            () -> startServer(configureServer().setTls(new TlsFiles(tls.certificateChain(), key))))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(key.toString(), "does not match");
    assertThat(new TlsFiles(chain, key).createSslContext()).isNotNull();
  }

  @Test
  void enforcesEachRightAndRecordsThePrincipal() {
    Table written = openAs("stream").loadTable(TABLE);
    appendBatch(written, "writer", 1);
    assertThatThrownBy(() -> written.alterTable(SchemaChange.renameColumn("id", "key")))
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> written.restoreVersion(1))
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> openAs("stream").dropTable(TABLE))
        .isInstanceOf(PermissionDeniedException.class);

    Catalog dashboard = openAs("dashboard");
    assertThat(dashboard.listTables()).containsExactly(TABLE);
    assertThat(dashboard.loadTable(TABLE).readHistory(0, 2))
        .extracting(HistoryEntry::principal)
        .containsExactly("admin", "stream");
    assertThatThrownBy(() -> dashboard.loadTable(TABLE).beginAppend())
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> dashboard.loadTable("salaries"))
        .isInstanceOf(PermissionDeniedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restrictsLeaseToItsPrincipal(boolean opensInDirectMode) {
    Table holder = openAs("stream").loadTable(TABLE);
    Table opener =
        opensInDirectMode
            ? closeLater(Catalog.builder().setObjectStore(store).setToken("stream-secret").build())
                .loadTable(TABLE)
            : holder;
    DurableLease lease = opener.openLease(Duration.ofHours(1));
    List<DataFile> files = List.of(describeFile(lease.createFileAllocator().allocatePath()));

    holder.getObjectStore().putObject(files.get(0).getPath(), new byte[0]).join();

    Table other = openAs("other").loadTable(TABLE);
    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> other.releaseLease(lease.getId()),
            () -> other.renewLease(lease.getId()),
            () -> other.commitFiles(files, BatchId.of("other", 1)))) {
      assertThatThrownBy(call)
          .isInstanceOf(PermissionDeniedException.class)
          .hasMessageContaining("another principal's lease");
    }
    holder.renewLease(lease.getId());
    assertThat(holder.commitFiles(files, BatchId.of("stream", 1)).version()).isEqualTo(2);
    openAs("admin").loadTable(TABLE).releaseLease(lease.getId());
    assertThat(holder.getLeases()).isEmpty();
  }

  @Test
  void keepsLeaseUsableAfterItsTokenIsReplaced() throws Exception {
    long leaseId = openAs("stream").loadTable(TABLE).openLease(Duration.ofHours(1)).getId();
    writeTokens(formatGrant("new", TABLE, "write").replace("\"new\"", "\"stream\""));
    waitUntil(() -> fetchAs("/metrics", "Bearer new-secret").statusCode() == 200);
    Table table = openAs("new").loadTable(TABLE);
    table.releaseLease(leaseId);
    assertThat(table.getLeases()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void commitsADurableLeaseOfDirectModeAfterItsTokenIsReplaced(int formatVersion) throws Exception {
    createTable("durable", formatVersion);
    Table direct =
        closeLater(Catalog.builder().setObjectStore(store).setToken("stream-secret").build())
            .loadTable("durable");
    DurableLease lease = direct.openLease(Duration.ofHours(1));
    long transactionLeaseId = closeLater(direct.beginTransaction()).getFileAllocator().getLeaseId();
    List<DataFile> files = List.of(describeFile(lease.createFileAllocator().allocatePath()));
    direct.getObjectStore().putObject(files.get(0).getPath(), new byte[0]).join();

    writeTokens(formatGrant("new", "durable", "write").replace("\"new\"", "\"stream\""));
    waitUntil(() -> fetchAs("/metrics", "Bearer new-secret").statusCode() == 200);

    Table table = openAs("new").loadTable("durable");
    assertThat(table.getSnapshot().getFormatVersion()).isEqualTo(formatVersion);
    assertThat(table.commitFiles(files, BatchId.of("stream", 1)).version()).isEqualTo(2);
    table.releaseLease(lease.getId());
    // Only a server that never read the replaced token cannot attribute the transaction's lease.
    server.close();
    store.deleteObjects(List.of("token.principals")).join();
    server =
        startServer(configureServer().setTls(tls).setTokenFile(directory.resolve("tokens.json")));
    Table afterRestart = openAs("new").loadTable("durable");
    assertThatThrownBy(() -> afterRestart.renewLease(transactionLeaseId))
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> afterRestart.releaseLease(transactionLeaseId))
        .isInstanceOf(PermissionDeniedException.class);
  }

  @Test
  void readsTheStoredPrincipalsBeforeItTakesAFingerprintForUnknown() throws IOException {
    Table direct =
        closeLater(Catalog.builder().setObjectStore(store).setToken("new-secret").build())
            .loadTable(TABLE);
    long leaseId = direct.openLease(Duration.ofHours(1)).getId();
    Table other = openAs("other").loadTable(TABLE);
    Table holder = openAs("stream").loadTable(TABLE);
    for (Table table : List.of(other, holder)) {
      assertThatThrownBy(() -> table.renewLease(leaseId))
          .isInstanceOf(PermissionDeniedException.class)
          .hasMessageContaining("token is unknown");
    }
    openAs("admin").loadTable(TABLE).renewLease(leaseId);

    Path peerTokens =
        Files.writeString(
            directory.resolve("peer.json"),
            "[{\"principal\": \"stream\", \"token_sha256\": \"%s\", \"rights\": {}}]"
                .formatted(LeaseHolders.hashToken("new-secret")));
    new StoredPrincipals(store, new TokenFile(peerTokens)).mergePrincipals().join();

    holder.renewLease(leaseId);
    assertThatThrownBy(() -> other.renewLease(leaseId))
        .isInstanceOf(PermissionDeniedException.class)
        .hasMessageContaining("another principal");
  }

  @Test
  void keepsTheRightsAndThePrincipalInDirectFallback() {
    Catalog dashboard = closeLater(configureFallback("dashboard").build());
    Table read = dashboard.loadTable(TABLE);
    Table written = closeLater(configureFallback("stream").build()).loadTable(TABLE);
    long otherLeaseId = openAs("other").loadTable(TABLE).openLease(Duration.ofHours(1)).getId();
    server.close();

    assertThatThrownBy(() -> dashboard.dropTable(TABLE))
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> dashboard.loadTable("salaries"))
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> written.releaseLease(otherLeaseId))
        .isInstanceOf(PermissionDeniedException.class);
    appendBatch(written, "writer", 1);
    assertThat(read.readHistory(1, 2))
        .extracting(HistoryEntry::principal)
        .containsExactly("stream");
    assertThat(read.getLeases())
        .extracting(LeaseInfo::principal)
        .containsExactlyInAnyOrder("other", "stream");
  }

  @Test
  void doesNotFallBackWithATokenThatNoServerHasConfirmed() {
    Catalog catalog =
        closeLater(configureFallback("admin").setRequestTimeout(Duration.ofSeconds(2)).build());
    server.close();

    assertThatThrownBy(() -> catalog.dropTable(TABLE))
        .isInstanceOf(TableUnavailableException.class);
  }

  @Test
  void refusesToListTablesForAnUnknownToken() {
    assertThatThrownBy(openAs("stranger")::listTables)
        .isInstanceOf(PermissionDeniedException.class)
        .hasMessageContaining("token");
    openAs("admin").dropTable(TABLE);
    assertThat(openAs("dashboard").listTables()).isEmpty();
  }

  @Test
  void requiresTheAdminRightForAWriteThatChangesTheDefinition() {
    Catalog stream = openAs("stream");
    try (TableCreation replacement = stream.beginReplace(TABLE, DEFINITION);
        Transaction alteration = stream.loadTable(TABLE).beginTransaction()) {
      alteration.setSchemaChanges(SchemaChange.renameColumn("id", "key"));

      assertThatThrownBy(replacement::commitWithoutBatchId)
          .isInstanceOf(PermissionDeniedException.class);
      assertThatThrownBy(alteration::commitWithoutBatchId)
          .isInstanceOf(PermissionDeniedException.class);
    }
  }

  @Test
  void doesNotFallBackToDirectModeAfterADenial() {
    Catalog unknown =
        closeLater(
            configureClient(server.getAddress())
                .setTrustedCertificates(tls.certificateChain())
                .setToken("wrong-secret")
                .setDirectFallback(true)
                .setSilenceTimeout(Duration.ofMinutes(1))
                .build());
    assertThatThrownBy(() -> unknown.loadTable(TABLE))
        .isInstanceOf(PermissionDeniedException.class)
        .hasMessageNotContaining("wrong-secret");
  }

  @Test
  void servesNeitherPlainTextNorAClientThatDistrustsIt() {
    assertThatThrownBy(connectClient(server).pingServer(Duration.ofMinutes(1))::join)
        .hasCauseInstanceOf(ServiceException.class);
    GrpcConnection distrustful =
        closeLater(
            new GrpcConnection(
                server.getAddress(),
                Wire.identifyWarehouse(store),
                new ConnectionSecurity(
                    Optional.of("admin-secret"), Optional.of(true), Optional.empty()),
                Runnable::run));
    assertThatThrownBy(distrustful.pingServer(Duration.ofMinutes(1))::join)
        .hasMessageContaining("certification path");
  }

  @Test
  void showsOnlyReadableTablesOverHttp() {
    for (String path : List.of("/metrics", "/status.json")) {
      assertThat(fetchAs(path, "Bearer wrong-secret").statusCode()).isEqualTo(401);
      assertThat(fetchAs(path, "Basic !").statusCode()).isEqualTo(401);
      assertThat(fetchAs(path, "Bearer dashboard-secret").body())
          .contains(TABLE)
          .doesNotContain("salaries");
      assertThat(
              fetchAs(
                      path,
                      "Basic "
                          + Base64.getEncoder()
                              .encodeToString("any:admin-secret".getBytes(StandardCharsets.UTF_8)))
                  .body())
          .contains("salaries");
    }
    assertThat(fetchAs("/writers.json?table=salaries", "Bearer dashboard-secret").statusCode())
        .isEqualTo(403);
    assertThat(fetchAs("/status.json", "Bearer admin-secret").body())
        .contains("\"principal\":\"dashboard\",\"writer_id\":\"\",\"reason\":\"denied\"");
    assertThat(fetchAs("/status.json", "Bearer dashboard-secret").body())
        .doesNotContain("salaries");
    assertThat(fetchAs("/", "none").statusCode()).isEqualTo(401);
    assertThat(fetchAs("/readyz", "none").statusCode()).isEqualTo(200);
  }

  @Test
  void enforcesRightsOnTheIcebergCatalog() {
    String tables = "/iceberg/v1/namespaces/default/tables";
    String dashboard = "Bearer dashboard-secret";
    for (String path : List.of("/iceberg/v1/config", tables, tables + "/" + TABLE)) {
      assertThat(fetchAs(path, "Bearer wrong-secret").statusCode()).isEqualTo(401);
      assertThat(fetchAs(path, dashboard).statusCode()).isEqualTo(200);
    }
    assertThat(fetchAs(tables, dashboard).body()).contains(TABLE).doesNotContain("salaries");
    assertThat(fetchAs(tables + "/salaries", "Bearer admin-secret").statusCode()).isEqualTo(200);
    for (String call :
        List.of(
            "GET /salaries",
            "HEAD /salaries",
            "POST /salaries/plan",
            "POST /salaries/tasks",
            "GET /missing")) {
      String[] methodAndPath = call.split(" ");
      HttpRequest.Builder request =
          HttpRequest.newBuilder(server.getHttpUri().resolve(tables + methodAndPath[1]))
              .method(methodAndPath[0], HttpRequest.BodyPublishers.noBody())
              .header("Authorization", dashboard);
      assertThat(sendRequest(httpClient, request).statusCode()).as(call).isEqualTo(403);
    }
  }

  @Test
  void revokesATokenWithoutARestart() throws Exception {
    Table table = openAs("dashboard").loadTable(TABLE);
    writeTokens(formatGrant("admin", "*", "admin"));
    waitUntil(() -> fetchAs("/metrics", "Bearer dashboard-secret").statusCode() == 401);
    assertThatThrownBy(table::getSnapshot).isInstanceOf(PermissionDeniedException.class);
  }

  @Test
  void keepsTheTokensAndQuotesNothingWhenTheFileIsMalformed() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("other.json"), "[" + formatGrant("admin", "*", "admin") + "]");
    TokenFile tokens = new TokenFile(file);
    Files.writeString(file, "[pasted_secret]");
    tokens.reloadPolicy();
    assertThat(tokens.getPolicy().authenticateToken("admin-secret")).isPresent();
    assertThatThrownBy(() -> new TokenFile(file))
        .isInstanceOf(IllegalArgumentException.class)
        .hasNoCause()
        .hasMessageNotContaining("pasted_secret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"[ADMIN,\n]", "[ADMIN,\n// JOB\n]", "[ADMIN /* ,JOB */]", "[ADMIN, READER,]"})
  void revokesWhatAFileThatStaysMalformedHasLost(String content) throws IOException {
    String admin = formatGrant("admin", "*", "admin").strip();
    String job = formatGrant("job", "*", "write").strip();
    Path file = Files.writeString(directory.resolve("other.json"), "[" + admin + "," + job + "]");
    TokenFile tokens = new TokenFile(file);
    Files.writeString(
        file,
        content
            .replace("ADMIN", admin)
            .replace("JOB", job)
            .replace("READER", formatGrant("job", "*", "read")));

    tokens.reloadPolicy();
    tokens.reloadPolicy();

    assertThat(tokens.getPolicy().authenticateToken("job-secret")).isEmpty();
    assertThat(tokens.getPolicy().authenticateToken("admin-secret")).isPresent();
  }

  @Test
  void requiresTlsAndTokensBeyondLoopback() {
    assertThatThrownBy(configureServer().setBindAddress("0.0.0.0").setTls(tls)::build)
        .hasMessageContaining("requires TLS and tokens");
    assertThatThrownBy(configureServer().setBindAddress("0.0.0.0").setTokenFile(directory)::build)
        .hasMessageContaining("requires TLS and tokens");
    assertThat(configureServer().setBindAddress("0.0.0.0").setAllowsInsecure(true).build().tls())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"stream,false", "dashboard,false", "stream,true"})
  void deniesCleanupAndCheckpointsBeforeTheyChangeTheStore(String principal, boolean usesFallback) {
    Table admin = openAs("admin").loadTable(TABLE);
    try (Transaction aborted = admin.beginTransaction()) {
      admin
          .getObjectStore()
          .putObject(aborted.getFileAllocator().allocatePath(), new byte[1])
          .join();
    }
    Table table =
        closeLater(configureFallback(principal).setDirectFallback(usesFallback).build())
            .loadTable(TABLE);
    if (usesFallback) {
      server.close();
    }
    List<ObjectInfo> objects = store.listObjects(TABLE + "/", "").join().objects();
    CleanupOptions options = CleanupOptions.DEFAULT.withRetention(Duration.ofDays(3650));

    assertThatThrownBy(() -> table.runCleanup(options))
        .isInstanceOf(PermissionDeniedException.class);
    assertThat(store.listObjects(TABLE + "/", "").join().objects()).isEqualTo(objects);
    assertThatThrownBy(table::writeCheckpoint).isInstanceOf(PermissionDeniedException.class);
    assertThat(table.runCleanup(options.withDryRun(true)).orphanCount()).isEqualTo(1);
  }

  /**
   * Appends before and after the token is revoked and the server stops. Returns the head version.
   */
  private long appendAfterRevocation(CatalogBuilder client) throws Exception {
    Table table =
        closeLater(client.setRequestTimeout(Duration.ofSeconds(20)).build()).loadTable(TABLE);
    DurableLease lease = table.openLease(Duration.ofHours(1));
    table.commitFiles(List.of(uploadFile(table, lease)), BatchId.of("writer", 1));
    List<DataFile> files = List.of(uploadFile(table, table.openLease(Duration.ofHours(1))));
    writeTokens(formatGrant("admin", "*", "admin"));
    waitUntil(() -> fetchAs("/metrics", "Bearer stream-secret").statusCode() == 401);
    server.close();
    var unused = catchThrowable(() -> table.commitFiles(files, BatchId.of("writer", 2)));
    return closeLater(configureClient().setDirectFallback(true).build())
        .loadTable(TABLE)
        .getSnapshot()
        .getVersion();
  }

  private void commitGroupAs(String principal, GroupedBatch member) {
    try (Append append = openAs(principal).loadTable(TABLE).beginAppend()) {
      BatchGroups.commitAppend(append, List.of(member)).join();
    }
  }

  private static void assertMemberIsDenied(ThrowingCallable commit) {
    assertThatThrownBy(commit)
        .cause()
        .isInstanceOfSatisfying(
            GroupRefusedException.class,
            refused ->
                assertThat(refused.getFailures().get(0))
                    .isInstanceOf(PermissionDeniedException.class));
  }

  @CanIgnoreReturnValue
  private Path writeTokens(String... grants) throws IOException {
    return Files.writeString(
        directory.resolve("tokens.json"), "[" + String.join(",", grants) + "]");
  }

  private void createTable(String name, int formatVersion) {
    Entry.Builder create =
        Entry.newBuilder()
            .setBatch(BatchKey.newBuilder().setWriterId("creator"))
            .setCreate(TableDefinitionCodec.encodeDefinition(DEFINITION));
    EnginePool engines =
        new EnginePool(store, SystemScheduler.getInstance(), EngineSettings.createDefault());
    engines
        .submitCommit(
            CommitRequest.newBuilder()
                .setTable(name)
                .setRecord(LogRecord.newBuilder().setEntry(create))
                .setCapabilities(Capabilities.newBuilder().setFormatVersion(formatVersion))
                .build())
        .join();
    engines.shutDown().join();
  }

  private static String formatGrant(String principal, String table, String right) {
    return "{\"principal\": \"%s\", \"token_sha256\": \"%s\", \"rights\": {\"%s\": \"%s\"}}"
        .formatted(principal, LeaseHolders.hashToken(principal + "-secret"), table, right);
  }

  private Catalog openAs(String principal) {
    return closeLater(configureFallback(principal).setDirectFallback(false).build());
  }

  private CatalogBuilder configureDefaults(String principal) {
    return Catalog.builder()
        .setObjectStore(store)
        .setServers(List.of(server.getAddress()))
        .setTrustedCertificates(tls.certificateChain())
        .setToken(principal + "-secret");
  }

  private CatalogBuilder configureFallback(String principal) {
    return configureClient(server.getAddress())
        .setTrustedCertificates(tls.certificateChain())
        .setToken(principal + "-secret")
        .setDirectFallback(true);
  }

  private HttpResponse<String> fetchAs(String path, String authorization) {
    return sendRequest(
        httpClient,
        HttpRequest.newBuilder(server.getHttpUri().resolve(path))
            .header("Authorization", authorization));
  }

  private static DataFile uploadFile(Table table, DurableLease lease) {
    DataFile file = describeFile(lease.createFileAllocator().allocatePath());
    table.getObjectStore().putObject(file.getPath(), new byte[0]).join();
    return file;
  }
}
