package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.Committed;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.OperationMismatchException;
import io.tablelog.client.PredecessorException;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.SourceIdMismatchException;
import io.tablelog.client.Table;
import io.tablelog.client.TableDroppedException;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.protocol.BatchConnection;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.protocol.GrpcConnection;
import io.tablelog.protocol.Wire;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.server.access.TlsFiles;
import io.tablelog.storage.ObjectInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class SequencingTest extends SequencingFixture {
  private static final Map<String, ?> ROW = Map.of("id", 1, "tag", "a");

  @Test
  void commitsTheBatchesOfSeveralClientsInOneSequencer() throws Exception {
    List<Node> nodes = startNodes(2);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    List<CompletableFuture<Committed>> commits = new ArrayList<>();
    for (int id = 0; id < 3; id++) {
      Table client = openClient(nodes).loadTable(TABLE);
      for (int number = 0; number < 10; number++) {
        commits.add(
            upsertRow(client, "writer-" + id, number, Map.of("id", id, "tag", "t" + number)));
      }
    }

    assertThat(commits).noneMatch(commit -> commit.join().duplicate());
    for (int id = 0; id < 3; id++) {
      assertThat(readTags(table, id)).containsExactly("t9");
    }
    assertThat(upsertRow(table, "writer-0", 0, ROW).join())
        .isEqualTo(new Committed(commits.get(0).join().version(), true));
    assertThat(nodes.get(0).uploadCount).hasPositiveValue();
    assertThat(fetchPath(nodes.get(0).server, "/metrics").body())
        .contains("tablelog_sequencer_batches_total{outcome=");
    JsonNode status =
        new ObjectMapper().readTree(fetchPath(nodes.get(0).server, "/status.json").body());
    assertThat(status.at("/tables/0/commits/batch_p99_ms").asDouble()).isPositive();
  }

  @Test
  void reportsEachRefusalWithItsOwnException() throws Exception {
    Catalog catalog = openClient(startNodes(1));
    Table table = catalog.createTable(TABLE, KEYED_DEFINITION);
    KeyedTable keyed = KeyedTable.of(table);
    ChangeBatch changes = ChangeBatch.builder(KEYED_DEFINITION).addUpsert(ROW).build();
    keyed.commitBatch(changes, BatchId.of("a", 0).withSourceId("first"));
    table.commitFiles(List.of(), BatchId.of("appender", 0));

    assertThatThrownBy(() -> keyed.commitBatch(changes, BatchId.of("a", 0).withSourceId("second")))
        .isInstanceOf(SourceIdMismatchException.class);
    assertThatThrownBy(() -> keyed.commitBatch(changes, BatchId.of("appender", 0)))
        .isInstanceOf(OperationMismatchException.class);
    assertThatThrownBy(
            () -> keyed.commitBatch(changes, BatchId.of("a", 5), new PreviousBatch(4, "")))
        .isInstanceOfSatisfying(
            PredecessorException.class, refusal -> assertThat(refusal.isMissing()).isTrue());
    assertThatThrownBy(() -> upsertRow(table, "a", 1, Map.of("id", 2)).join())
        .hasCauseInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("tag");
    catalog.dropTable(TABLE);
    Table recreated = catalog.createTable(TABLE, KEYED_DEFINITION);
    assertThatThrownBy(() -> keyed.commitBatch(changes, BatchId.of("a", 1)))
        .isInstanceOf(TableDroppedException.class);
    assertThat(readTags(recreated, 1)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void commitsOnceWhenASequencerOrItsServerFailsWithTheBatch(boolean isServer, boolean isPause)
      throws Exception {
    List<Node> nodes = startNodes(2);
    Node first = nodes.get(0);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    CompletableFuture<Committed> commit = first.stallAtUpload(() -> upsertRow(table, "a", 0, ROW));

    TcpProxy proxy = isServer ? first.serverProxy : first.sequencerProxy;
    if (isPause) {
      proxy.pauseTraffic();
    } else {
      proxy.close();
    }

    assertThat(commit.join().duplicate()).isFalse();
    upsertRow(table, "a", 1, Map.of("id", 1, "tag", "newer")).join();
    proxy.resumeTraffic();
    first.resumeUploads();
    waitForIdleSequencers(table);
    assertThat(readTags(table, 1)).containsExactly("newer");
  }

  @Test
  void keepsAPausedSequencerFromCommittingABatchThatWasReportedAsRefused() throws Exception {
    List<Node> nodes = startNodes(2);
    Node first = nodes.get(0);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    ChangeBatch refused =
        ChangeBatch.builder(KEYED_DEFINITION).addUpsert(Map.of("id", 1, "tag", "refused")).build();
    CompletableFuture<Committed> commit =
        first.stallAtUpload(
            () ->
                KeyedTable.of(table)
                    .commitBatchAsync(refused, BatchId.of("a", 1), new PreviousBatch(0, "")));
    first.sequencerProxy.close();

    assertThatThrownBy(commit::join).hasCauseInstanceOf(PredecessorException.class);
    // The paused copy now has its predecessor.
    upsertRow(table, "a", 0, ROW).join();
    first.resumeUploads();
    waitForIdleSequencers(table);

    assertThat(readTags(table, 1)).containsExactly("a");
    assertThat(table.findBatch(BatchId.of("a", 1))).isEmpty();
  }

  @Test
  void keepsALaterBatchOfAnotherClientAfterATimeout() throws Exception {
    List<Node> nodes = startNodes(2);
    Node first = nodes.get(0);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    Table timedOutClient =
        closeLater(configureClient(List.of(first)).setRequestTimeout(Duration.ofSeconds(4)).build())
            .loadTable(TABLE);
    CompletableFuture<Committed> commit =
        first.stallAtUpload(() -> upsertRow(timedOutClient, "a", 0, ROW));
    assertThatThrownBy(commit::join).hasCauseInstanceOf(CommitOutcomeUnknownException.class);
    first.sequencerProxy.close();

    upsertRow(table, "a", 1, Map.of("id", 1, "tag", "newer")).join();
    assertThat(readTags(table, 1)).containsExactly("newer");
    first.resumeUploads();
    waitForIdleSequencers(table);

    assertThat(readTags(table, 1)).containsExactly("newer");
    assertThat(table.findBatch(BatchId.of("a", 0))).isEmpty();
    assertThatThrownBy(() -> upsertRow(table, "a", 0, ROW).join())
        .hasCauseInstanceOf(PredecessorException.class)
        .hasMessageContaining("could overwrite the changes of the committed batch 1");
  }

  @Test
  void reportsNoDuplicateForACommitWhoseResponseWasLost() throws Exception {
    List<Node> nodes = startNodes(2);
    Node first = nodes.get(0);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    CompletableFuture<Committed> commit = first.stallAtUpload(() -> upsertRow(table, "a", 0, ROW));

    first.sequencerProxy.pauseTraffic();
    first.resumeUploads();

    assertThat(commit.join())
        .isEqualTo(
            new Committed(table.findBatch(BatchId.of("a", 0)).orElseThrow().version(), false));
  }

  @Test
  void reportsTheIgnoredChangesOfACommitWhoseResponseWasLost() throws Exception {
    List<Node> nodes = startNodes(2);
    Node first = nodes.get(0);
    TableDefinition definition =
        TableDefinition.parseText("id int, seen int").withPrimaryKey(List.of("id"), "seen");
    Table table = openClient(nodes).createTable(TABLE, definition);
    ChangeBatch changes =
        ChangeBatch.builder(definition)
            .addUpsert(Map.of("id", 1, "seen", 2))
            .addUpsert(Map.of("id", 1, "seen", 1))
            .build();
    CompletableFuture<Committed> commit =
        first.stallAtUpload(
            () -> KeyedTable.of(table).commitBatchAsync(changes, BatchId.of("a", 0), null));

    first.sequencerProxy.pauseTraffic();
    first.resumeUploads();

    assertThat(commit.join().ignoredRowCount()).isOne();
  }

  @Test
  void waitsForAnUnreachableSequencerInsteadOfCommittingItself() throws Exception {
    List<Node> nodes = startNodes(1);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    nodes.get(0).sequencerProxy.pauseTraffic();
    Table client =
        closeLater(configureClient(nodes).setRequestTimeout(Duration.ofSeconds(4)).build())
            .loadTable(TABLE);

    assertThatThrownBy(() -> upsertRow(client, "a", 0, ROW).join())
        .hasCauseInstanceOf(CommitOutcomeUnknownException.class);
    assertThat(readTags(table, 1)).isEmpty();
  }

  @Test
  void commitsInTheClientIfNoServerHasASequencer() throws Exception {
    Table table = openClient(startServer(configureServer())).createTable(TABLE, KEYED_DEFINITION);

    upsertRow(table, "a", 0, ROW).join();

    assertThat(readTags(table, 1)).containsExactly("a");
  }

  @Test
  void uploadsALargeBatchAgainAfterItsLeaseClosesAndThenDeletesIt() throws Exception {
    List<Node> nodes = startNodes(1);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    byte[] noise = new byte[1 << 20];
    new Random(1).nextBytes(noise);
    String tag = HexFormat.of().formatHex(noise);
    CompletableFuture<Committed> commit =
        nodes.get(0).stallAtUpload(() -> upsertRow(table, "a", 0, Map.of("id", 1, "tag", tag)));

    table.releaseLease(
        Upload.parseDataKey(Iterables.getOnlyElement(listInputs(table))).orElseThrow().leaseId());
    nodes.get(0).resumeUploads();

    assertThat(commit.join().duplicate()).isFalse();
    assertThat(readTags(table, 1)).containsExactly(tag);
    waitUntil(() -> listInputs(table).isEmpty());
  }

  @Test
  void checksTheRightsAndRecordsThePrincipalOfEachBatchOverTls(@TempDir Path directory)
      throws Exception {
    HeldCertificate certificate =
        new HeldCertificate.Builder().addSubjectAlternativeName("127.0.0.1").rsa2048().build();
    TlsFiles tls =
        new TlsFiles(
            Files.writeString(directory.resolve("chain.pem"), certificate.certificatePem()),
            Files.writeString(directory.resolve("key.pem"), certificate.privateKeyPkcs8Pem()));
    String grants =
        Stream.of("admin", "write", "read")
            .map(
                right ->
                    "{\"principal\": \"%s-user\", \"token_sha256\": \"%s\", \"rights\": {\"*\": \"%s\"}}"
                        .formatted(right, LeaseHolders.hashToken(right), right))
            .collect(Collectors.joining(",", "[", "]"));
    TcpProxy sequencerProxy = closeLater(new TcpProxy());
    TableServer server =
        startServer(
            configureServer()
                .setTls(tls)
                .setTokenFile(Files.writeString(directory.resolve("tokens.json"), grants))
                .setPeerSecurity(
                    new ConnectionSecurity(
                        Optional.empty(), Optional.empty(), Optional.of(tls.certificateChain())))
                .setEnvironment(ENVIRONMENT)
                .setSequencerAddress(sequencerProxy.getAddress()));
    Function<String, CatalogBuilder> configureCaller =
        token ->
            configureClient(server.getAddress())
                .setToken(token)
                .setTrustedCertificates(tls.certificateChain());
    sequencerProxy.setTargetPort(startSequencer(configureCaller.apply("admin"), Optional.of(tls)));
    Table table =
        closeLater(configureCaller.apply("admin").build()).createTable(TABLE, KEYED_DEFINITION);
    Function<String, BatchConnection> connectCaller =
        token ->
            closeLater(
                new BatchConnection(
                    "server",
                    new GrpcConnection(
                        server.getAddress(),
                        Wire.identifyWarehouse(store),
                        new ConnectionSecurity(
                            Optional.of(token),
                            Optional.empty(),
                            Optional.of(tls.certificateChain())),
                        Runnable::run),
                    SystemScheduler.getInstance()));
    BatchRequest.Builder request =
        BatchRequest.newBuilder()
            .setTable(TABLE)
            .setIncarnation(table.getAsync().getIncarnation())
            .setRequirement(BatchRequest.Requirement.NONE)
            .setMember(
                GroupMember.newBuilder()
                    .setWriterId("b")
                    .setOperation("upsert")
                    .setPrincipal("admin-user")
                    .setMayUseAnyLease(true)
                    .setLeaseId(table.openLease(Duration.ofHours(1)).getId()))
            .setContent(
                ByteString.copyFrom(
                    ChangeBatch.builder(KEYED_DEFINITION)
                        .addDelete(Map.of("id", 1))
                        .build()
                        .toBytes()))
            .setValueByteCount(1000);

    long version =
        upsertRow(closeLater(configureCaller.apply("write").build()).loadTable(TABLE), "a", 0, ROW)
            .join()
            .version();

    assertThat(table.readHistory(version - 1, version))
        .flatExtracting(HistoryEntry::members)
        .extracting(HistoryEntry.Member::principal)
        .containsExactly("write-user");
    assertThatThrownBy(
            () ->
                connectCaller
                    .apply("read")
                    .submitBatch(request.build(), Duration.ofMinutes(1))
                    .join())
        .hasMessageContaining("lacks the write right");
    BatchConnection writer = connectCaller.apply("write");
    assertThat(writer.submitBatch(request.build(), Duration.ofMinutes(1)).join().getDenied())
        .contains("another principal's lease");
    assertThat(
            writer
                .submitBatch(request.setValueByteCount(1).build(), Duration.ofMinutes(1))
                .join()
                .getInvalid())
        .contains("maxByteCount=1");
    assertThat(
            writer
                .submitBatch(
                    request.setContent(ByteString.copyFromUtf8("text")).build(),
                    Duration.ofMinutes(1))
                .join()
                .hasInvalid())
        .isTrue();
    assertThat(readTags(table, 1)).containsExactly("a");
  }

  @Test
  void appliesTheRightsOfTheNewNameToABatch(@TempDir Path directory) throws Exception {
    String grants =
        "[{\"principal\": \"loader\", \"token_sha256\": \"%s\", \"rights\": {\"a\": \"write\", \"b\": \"write\"}}]"
            .formatted(LeaseHolders.hashToken("loader"));
    // The sequencer commits directly, so the server does not see its commits.
    CatalogBuilder direct = configureClient().setDirectFallback(true);
    TableServer server =
        startServer(
            configureServer()
                .setTokenFile(Files.writeString(directory.resolve("tokens.json"), grants))
                .setEnvironment(ENVIRONMENT)
                .setSequencerAddress("127.0.0.1:" + startSequencer(direct, Optional.empty())));
    Catalog administrator = closeLater(direct.build());
    Table table = administrator.createTable("a", KEYED_DEFINITION);
    Table writer =
        closeLater(configureClient(server.getAddress()).setToken("loader").build()).loadTable("a");
    upsertRow(writer, "a", 0, ROW).join();

    administrator.renameTable("a", "b");
    upsertRow(writer, "b", 0, ROW).join();
    administrator.renameTable("b", "secret");

    assertThatThrownBy(() -> upsertRow(writer, "c", 0, ROW).join())
        .hasMessageContaining("right on table secret");
    assertThat(table.findLastBatch("c")).isEmpty();
  }

  private static List<String> listInputs(Table table) {
    return table.getObjectStore().listObjects("data/", "").join().objects().stream()
        .map(ObjectInfo::key)
        .filter(key -> key.endsWith(".changes"))
        .toList();
  }
}
