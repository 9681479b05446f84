package io.tablelog.iceberg.export;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.ExportRoot;
import io.tablelog.core.format.ExportSnapshot;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.core.state.Exports;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.SnapshotHistory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Keeps the base export in the store and publishes it in the log, for all servers. */
final class SharedRegistry implements ExportRegistry {

  /** Earlier revisions missed some misread files of other writers. */
  private static final int MIN_FOREIGN_FILE_REVISION = 3;

  private record StoredExport(
      Export export, Map<String, Long> historyKeys, Map<String, Long> byteCounts, int revision) {}

  private final ExportedTable table;

  /** The current export, and the one before or after it. */
  private final Cache<PartReference, Optional<StoredExport>> exportsByRoot =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(2).build();

  SharedRegistry(ExportedTable table) {
    this.table = table;
  }

  @Override
  public long getGeneration(TableState head) {
    return getReference(head).getGeneration();
  }

  @Override
  public Optional<Export> findExport(TableState head) {
    return findStoredExport(head).map(StoredExport::export);
  }

  /**
   * Only the preferred publisher replaces an older revision, so that two releases never alternate.
   */
  @Override
  public boolean isExpiring(TableState head) {
    return isPreferredPublisher(head)
        && exportsByRoot
            .asMap()
            .getOrDefault(getReference(head).getRoot(), Optional.empty())
            .filter(stored -> stored.revision() < getRevision())
            .isPresent();
  }

  @Override
  public boolean isPreferredPublisher(TableState head) {
    return table.resources().isPreferredPublisher(head);
  }

  @Override
  public void replaceExport(Update update) {
    TableState head = table.confirmHead();
    long generation = getGeneration(head) + 1;
    ExportFiles output =
        table.createOutput(ExportKeys.getGenerationPrefix(table.icebergFormat(), generation));
    Optional<StoredExport> previous = findStoredExport(head).filter(stored -> !isExpiring(head));
    List<Export> exports = update.exportVersions(previous.map(StoredExport::export), head, output);
    Export newest = exports.get(exports.size() - 1);
    Map<String, Long> historyKeys =
        collectHistoryKeys(previous.map(StoredExport::historyKeys).orElse(Map.of()), exports);
    Map<String, Long> byteCounts = new HashMap<>(output.getByteCounts());
    previous.map(StoredExport::byteCounts).ifPresent(byteCounts::putAll);
    byteCounts
        .keySet()
        .retainAll(Sets.union(historyKeys.keySet(), new HashSet<>(newest.listKeys())));
    int revision =
        Math.min(getRevision(), previous.map(StoredExport::revision).orElse(getRevision()));
    StoredExport next = new StoredExport(newest, historyKeys, byteCounts, revision);
    PartReference root = writeRoot(next, output);
    output.awaitWrites().join();
    exportsByRoot.put(root, Optional.of(next));
    LogRecord.Builder record = LogRecord.newBuilder();
    record
        .getPublishExportBuilder()
        .setIcebergFormat(table.icebergFormat())
        .setGeneration(generation)
        .setVersion(newest.getVersion())
        .setRoot(root);
    table.resources().committer().commitRecord(table.name(), record).join();
  }

  /** Grows with each change of the encoding that must reach all objects. */
  private int getRevision() {
    return table.sharesDeleteObjects() ? 4 : 3;
  }

  private ExportReference getReference(TableState head) {
    return Exports.getExport(head.getHeader().getExportsList(), table.icebergFormat());
  }

  private Optional<StoredExport> findStoredExport(TableState head) {
    ExportReference reference = getReference(head);
    return reference.hasRoot()
        ? exportsByRoot
            .asMap()
            .computeIfAbsent(reference.getRoot(), root -> readRoot(reference))
            .filter(
                stored ->
                    stored.revision() >= MIN_FOREIGN_FILE_REVISION
                        || !MisreadFileSearch.mayHaveForeignFiles(head.getHeader()))
        : Optional.empty();
  }

  private Optional<StoredExport> readRoot(ExportReference reference) {
    return Exports.findRoot(reference, table.getEngine().getParts())
        .join()
        .filter(
            root -> root.getTableLocation().equals(table.getEngine().getStore().getLocation("")))
        .map(
            root ->
                new StoredExport(
                    new Export(
                        table.createLayout(root.getDefinition()),
                        root.getSegmentsList(),
                        new SnapshotHistory(root.getSnapshotsList(), root.getSchemasMap())),
                    root.getHistoryKeysMap(),
                    root.getByteCountsMap(),
                    root.getRevision()));
  }

  private static PartReference writeRoot(StoredExport stored, ExportFiles output) {
    Export export = stored.export();
    byte[] bytes =
        ExportRoot.newBuilder()
            .setTableLocation(export.layout().getLocation(""))
            .setDefinition(TableDefinitionCodec.encodeDefinition(export.layout().getDefinition()))
            .addAllSegments(export.segments())
            .addAllSnapshots(export.history().snapshots())
            .putAllSchemas(export.history().schemas())
            .putAllHistoryKeys(stored.historyKeys())
            .putAllByteCounts(stored.byteCounts())
            .setRevision(stored.revision())
            .build()
            .toByteArray();
    return PartReference.newBuilder()
        .setKey(output.startWrite("", bytes))
        .setByteCount(bytes.length)
        .setChecksum(PartStore.computeChecksum(bytes, 0, bytes.length))
        .build();
  }

  /** Returns the {@code history_keys} of the last of {@code exports}. */
  private static Map<String, Long> collectHistoryKeys(
      Map<String, Long> previousKeys, List<Export> exports) {
    Map<String, Long> lastVersions = new HashMap<>(previousKeys);
    exports.forEach(
        export -> export.listKeys().forEach(key -> lastVersions.put(key, export.getVersion())));
    Export newest = exports.get(exports.size() - 1);
    newest.listKeys().forEach(lastVersions::remove);
    newest.listDeleteObjectKeys().forEach(key -> lastVersions.put(key, Long.MAX_VALUE));
    newest.history().snapshots().stream()
        .filter(ExportSnapshot::hasEmptyManifestKey)
        .forEach(
            snapshot -> lastVersions.put(snapshot.getEmptyManifestKey(), snapshot.getVersion()));
    long oldestVersion = newest.history().snapshots().get(0).getVersion();
    lastVersions.values().removeIf(version -> version < oldestVersion);
    return lastVersions;
  }
}
