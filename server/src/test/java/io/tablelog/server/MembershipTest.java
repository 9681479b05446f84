package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.net.HostAndPort;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.Table;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.routing.ServerRanking;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.server.access.TlsFiles;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients and servers find the servers that the warehouse lists. */
@Tag("slow")
class MembershipTest extends ServerFixture {
  private static final String DIRECT = "";

  @TempDir private Path directory;
  private long batchCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsTheReplacementOfAllServers(boolean configuresFirstServer) throws Exception {
    TableServer first = startListedServer(configureServer());
    Catalog client =
        configuresFirstServer ? openClient(first) : closeLater(configureClient().build());
    Table table = client.createTable(TABLE, DEFINITION);
    waitUntil(() -> appendAndGetCommitter(table).equals(first.getAddress()));

    TableServer second = startListedServer(configureServer());
    first.close();
    assertThat(client.listServers())
        .containsExactlyInAnyOrder(first.getAddress(), second.getAddress());
    assertThat(client.removeServers(List.of(first.getAddress())))
        .containsExactly(second.getAddress());

    waitUntil(() -> appendAndGetCommitter(table).equals(second.getAddress()));
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(batchCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsUsingAnAddressThatAServerOfAnotherWarehouseHasBound(boolean startsReplacement)
      throws Exception {
    TableServer first = startListedServer(configureServer());
    String address = first.getAddress();
    Catalog client = closeLater(configureClient().build());
    client.createTable(TABLE, DEFINITION);
    first.close();
    startServer(
        ServerSettings.builder(directory.toString())
            .setWarmsUp(false)
            .setPort(HostAndPort.fromString(address).getPort()));
    assertThat(isAppendDenied(client, TABLE)).isTrue();

    String expectedCommitter = DIRECT;
    if (startsReplacement) {
      expectedCommitter = startListedServer(configureServer()).getAddress();
    } else {
      client.removeServers(List.of(address));
    }
    String name = findTableNameRankedFirstOn(address, expectedCommitter);
    closeLater(configureClient(CatalogBuilder.NO_SERVERS).build()).createTable(name, DEFINITION);

    waitUntil(() -> !isAppendDenied(client, name));
    assertThat(appendAndGetCommitter(client.loadTable(name))).isEqualTo(expectedCommitter);
    assertThat(directory.resolve(name)).doesNotExist();
  }

  @Test
  void createsTheCatalogOnceStorageAcceptsTheFirstServer() {
    AtomicBoolean isDenied = new AtomicBoolean(true);
    CatalogLog log =
        new CatalogLog(
            injectFailure((method, key) -> isDenied.get(), new StorageException("Denied", false)),
            SystemScheduler.getInstance());
    String address = "127.0.0.1:1";
    Membership membership =
        new Membership(
            log, address, List.of(address), false, member -> fail("Unexpected member " + member));
    membership.registerAddress().join();

    isDenied.set(false);
    membership.registerAddress().join();

    assertThat(log.readState().join().getServerAddresses()).containsExactly(address);
  }

  @Test
  void findsTheOtherMembersOfAServer() throws Exception {
    TableServer first = startListedServer(configureServer());
    TableServer second = startListedServer(configureServer());

    waitUntil(() -> fetchPath(second, "/status.json").body().contains(first.getAddress()));
    first.close();
    openClient(second).removeServers(List.of(first.getAddress(), second.getAddress()));

    waitUntil(() -> !fetchPath(second, "/status.json").body().contains(first.getAddress()));
    assertThat(openClient(second).listServers()).containsExactly(second.getAddress());
  }

  @Test
  void commitsDirectlyOnRequestOrIfTheListedServersHaveStopped() throws IOException {
    TableServer server = startListedServer(configureServer());
    openClient(server).createTable(TABLE, DEFINITION);

    assertThat(appendAndGetCommitter(configureClient(CatalogBuilder.NO_SERVERS))).isEqualTo(DIRECT);
    server.close();
    assertThat(appendAndGetCommitter(configureClient())).isEqualTo(DIRECT);
  }

  @Test
  void worksWithoutTheRightToReadTheList() throws IOException {
    TableServer server = startListedServer(configureServer());
    openClient(server).createTable(TABLE, DEFINITION);
    CatalogBuilder restricted =
        configureClient(server.getAddress())
            .setObjectStore(
                injectFailure(
                    (method, key) -> key.startsWith("catalog.log"),
                    new StorageException("AccessDenied", false)));

    assertThat(appendAndGetCommitter(restricted)).isEqualTo(server.getAddress());
  }

  @Test
  void sendsATokenOnlyToAListedServerWithATrustedCertificate() throws Exception {
    TlsFiles tls = writeCertificate("trusted");
    closeLater(configureClient().build()).createTable(TABLE, DEFINITION);
    TableServer unusedPlain = startListedServer(configureServer());
    TableServer unusedUntrusted =
        startListedServer(configureServer().setTls(writeCertificate("other")));
    CatalogBuilder trusting =
        configureClient().setToken("secret").setTrustedCertificates(tls.certificateChain());

    // These servers accept any token, so a client that had sent one would use them.
    for (CatalogBuilder client :
        List.of(configureClient().setToken("secret"), trusting.setTls(false))) {
      assertThatThrownBy(() -> appendAndGetCommitter(client))
          .isInstanceOf(PermissionDeniedException.class)
          .hasMessageContainingAll("TABLELOG_CA_FILE", "TABLELOG_SERVERS");
    }
    assertThatThrownBy(
            () ->
                appendAndGetCommitter(
                    trusting.setTls(true).setRequestTimeout(Duration.ofSeconds(2))))
        .hasMessageContaining("request timeout");

    TableServer trusted = startListedServer(configureServer().setTls(tls));
    Table table =
        closeLater(trusting.setRequestTimeout(Duration.ofSeconds(30)).build()).loadTable(TABLE);
    waitUntil(() -> appendAndGetCommitter(table).equals(trusted.getAddress()));
  }

  @Test
  void commitsDirectlyWithATokenIfNoServerIsListedOrOnRequest() throws IOException {
    closeLater(configureClient().build()).createTable(TABLE, DEFINITION);
    assertThat(appendAndGetCommitter(configureClient().setToken("secret"))).isEqualTo(DIRECT);

    TableServer unused = startListedServer(configureServer());
    assertThat(appendAndGetCommitter(configureClient(CatalogBuilder.NO_SERVERS).setToken("secret")))
        .isEqualTo(DIRECT);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void doesNotCommitDirectlyWithATokenIfTheListCannotBeRead(boolean hasCaFile, boolean isTransient)
      throws IOException {
    TlsFiles tls = writeCertificate("trusted");
    closeLater(configureClient().build()).createTable(TABLE, DEFINITION);
    TableServer server = startListedServer(configureServer().setTls(tls));
    AtomicBoolean failsReads = new AtomicBoolean(true);
    CatalogBuilder client =
        configureClient()
            .setToken("secret")
            .setRequestTimeout(Duration.ofSeconds(isTransient ? 3 : 30))
            .setObjectStore(
                injectFailure(
                    (method, key) -> failsReads.get() && key.startsWith("catalog.log"),
                    new StorageException("Injected failure", isTransient)));
    Catalog catalog =
        closeLater(
            (hasCaFile ? client.setTrustedCertificates(tls.certificateChain()) : client).build());

    assertThatThrownBy(() -> appendAndGetCommitter(catalog.loadTable(TABLE)))
        .hasMessageContaining("Injected failure");

    failsReads.set(false);
    if (!hasCaFile) {
      assertThat(isAppendDenied(catalog, TABLE)).isTrue();
    } else if (!isTransient) {
      assertThat(appendAndGetCommitter(catalog.loadTable(TABLE))).isEqualTo(server.getAddress());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requiresDeclaredServersWithATokenButWithoutTheRightToReadTheList(boolean hasCaFile)
      throws IOException {
    closeLater(configureClient().build()).createTable(TABLE, DEFINITION);
    ObjectStore role =
        injectFailure(
            (method, key) -> key.startsWith("catalog.log"),
            new StorageException("GET failed", "HTTP 403 AccessDenied", false, null));
    CatalogBuilder client = configureClient().setToken("secret").setObjectStore(role);
    if (hasCaFile) {
      client.setTrustedCertificates(writeCertificate("trusted").certificateChain());
    }

    assertThatThrownBy(() -> appendAndGetCommitter(client))
        .hasMessageContainingAll("catalog.log/", "TABLELOG_SERVERS");
    assertThat(
            appendAndGetCommitter(
                configureClient(CatalogBuilder.NO_SERVERS).setToken("secret").setObjectStore(role)))
        .isEqualTo(DIRECT);
  }

  @Test
  void refusesARevokedTokenInsteadOfCommittingDirectly() throws IOException {
    TlsFiles tls = writeCertificate("trusted");
    Table table =
        closeLater(configureClient(CatalogBuilder.NO_SERVERS).build())
            .createTable(TABLE, DEFINITION);
    Path tokenFile =
        Files.writeString(
            directory.resolve("tokens.json"),
            "[{\"principal\": \"job\", \"token_sha256\": \"%s\", \"rights\": {\"*\": \"admin\"}}]"
                .formatted("0".repeat(64)));
    TableServer unused = startListedServer(configureServer().setTls(tls).setTokenFile(tokenFile));
    CatalogBuilder revoked =
        configureClient().setToken("revoked").setTrustedCertificates(tls.certificateChain());

    assertThatThrownBy(() -> appendAndGetCommitter(revoked))
        .isInstanceOf(PermissionDeniedException.class);
    assertThat(table.getSnapshot().getRowCount()).isZero();
  }

  private static String findTableNameRankedFirstOn(String address, String otherAddress) {
    for (int index = 0; ; index++) {
      String name = TABLE + index;
      if (ServerRanking.rankServers(name, Set.of(address, otherAddress)).get(0).equals(address)) {
        return name;
      }
    }
  }

  private boolean isAppendDenied(Catalog client, String tableName) {
    try {
      appendBatch(client.loadTable(tableName), "writer", ++batchCount);
      return false;
    } catch (PermissionDeniedException denial) {
      return true;
    }
  }

  private TableServer startListedServer(ServerSettings.Builder settings) throws IOException {
    return startServer(settings.setRegistersAddress(true));
  }

  private TlsFiles writeCertificate(String name) throws IOException {
    HeldCertificate certificate =
        new HeldCertificate.Builder().addSubjectAlternativeName("127.0.0.1").rsa2048().build();
    return new TlsFiles(
        Files.writeString(directory.resolve(name + ".pem"), certificate.certificatePem()),
        Files.writeString(directory.resolve(name + ".key"), certificate.privateKeyPkcs8Pem()));
  }

  private String appendAndGetCommitter(CatalogBuilder client) {
    try (Catalog catalog = client.build()) {
      return appendAndGetCommitter(catalog.loadTable(TABLE));
    }
  }

  private String appendAndGetCommitter(Table table) {
    long version = appendBatch(table, "writer", ++batchCount).version();
    for (long sequence = 1; ; sequence++) {
      String key = table.getDirectory() + "/" + LogFile.getKey(sequence);
      LogFile file =
          LogFile.decodeBytes(sequence, store.getObject(key).join().orElseThrow().bytes());
      if (file.body().getVersion() >= version) {
        return file.body().getWriterAddress();
      }
    }
  }
}
