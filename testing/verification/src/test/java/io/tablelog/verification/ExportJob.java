package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.ExportRoot;
import io.tablelog.core.format.ExportSegment;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.core.state.Exports;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Opens a readers' lease, and publishes an export that reuses some manifests of the current one.
 * Its manifests are empty, because the protocol never reads them.
 */
final class ExportJob {
  private final EventLoop loop;
  private final Cluster.Client client;
  private final Duration tick;
  private final List<CompletableFuture<Void>> writes = new ArrayList<>();

  ExportJob(EventLoop loop, Cluster.Client client, Duration tick) {
    this.loop = loop;
    this.client = client;
    this.tick = tick;
  }

  CompletableFuture<?> exportHead() {
    CommitRequest.Builder request = CommitRequest.newBuilder().setTable(Cluster.TABLE);
    request.getLeaseHolderBuilder().setKind(LeaseHolder.Kind.EXPORT);
    request
        .getRecordBuilder()
        .getOpenLeaseBuilder()
        .setTimeoutMs(tick.multipliedBy(loop.drawElement(List.of(2L, 10L))).toMillis())
        .setPinsVersion(true);
    return client
        .service()
        .submitCommit(request.build())
        .thenCompose(opened -> client.getEngine().confirmHead())
        .thenCompose(this::exportState);
  }

  private CompletableFuture<Void> exportState(TableState head) {
    ExportReference current =
        Exports.getExport(head.getHeader().getExportsList(), loop.drawElement(List.of(2, 2, 2, 3)));
    ExportReference.Builder next = Exports.createWithdrawal(current).toBuilder();
    if (loop.drawChance(0.1)) {
      return commitExport(next);
    }
    CompletableFuture<Optional<ExportRoot>> root =
        current.hasRoot()
            ? Exports.findRoot(current, client.getEngine().getParts())
            : completedFuture(Optional.empty());
    return root.thenApply(found -> found.orElse(ExportRoot.getDefaultInstance()))
        .thenCompose(previous -> writeExport(previous, next.setVersion(head.getVersion())))
        .thenCompose(
            unused ->
                client.node().completeAfter(tick.multipliedBy(loop.drawElement(List.of(0, 0, 8)))))
        .thenCompose(unused -> commitExport(next));
  }

  private CompletableFuture<List<Void>> writeExport(
      ExportRoot previous, ExportReference.Builder next) {
    ExportRoot.Builder root =
        ExportRoot.newBuilder().putAllHistoryKeys(previous.getHistoryKeysMap());
    for (ExportSegment segment : previous.getSegmentsList()) {
      if (loop.drawChance(0.5)) {
        root.addSegments(segment);
      } else if (loop.drawChance(0.5)) {
        root.putHistoryKeys(segment.getData().getKey(), previous.getSnapshots(0).getVersion());
      }
    }
    root.addSegmentsBuilder()
        .getDataBuilder()
        .setFileCount(1)
        .setKey(writeObject(next, new byte[0]));
    root.addSnapshotsBuilder()
        .setVersion(next.getVersion())
        .setManifestListKey(writeObject(next, new byte[0]));
    byte[] bytes = root.build().toByteArray();
    next.getRootBuilder()
        .setKey(writeObject(next, bytes))
        .setByteCount(bytes.length)
        .setChecksum(PartStore.computeChecksum(bytes, 0, bytes.length));
    return Futures.collectResults(writes);
  }

  private String writeObject(ExportReference.Builder export, byte[] bytes) {
    String key =
        ExportKeys.getGenerationPrefix(export.getIcebergFormat(), export.getGeneration())
            + client.node().createUniqueId();
    writes.add(client.getEngine().getStore().putObject(key, bytes));
    return key;
  }

  private CompletableFuture<Void> commitExport(ExportReference.Builder export) {
    CommitRequest.Builder request = CommitRequest.newBuilder().setTable(Cluster.TABLE);
    request.getRecordBuilder().setPublishExport(export);
    return client.service().submitCommit(request.build()).thenAccept(response -> {});
  }
}
