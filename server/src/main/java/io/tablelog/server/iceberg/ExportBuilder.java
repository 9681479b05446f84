package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.schema.StatisticsPolicy;
import io.tablelog.core.schema.TableDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** Writes one export, from the file index or from an earlier export and the log. Blocks. */
final class ExportBuilder {
  /** An incremental export holds the changed files in memory, and a full export does not. */
  private static final int MAX_CHANGED_FILE_COUNT = 500_000;

  /** Replaying a commit, which may need a GET, costs about as much as exporting this many files. */
  private static final int FILE_COUNT_PER_REPLAYED_COMMIT = 200;

  private static final int ALWAYS_REPLAYED_COMMIT_COUNT = 2_000;

  /** Encoding statistics takes most of a full export's time: about a second for each million. */
  private static final long MAX_STATISTICS_COUNT = 4_000_000;

  private static final int MIN_STATISTICS_COLUMN_COUNT = 4;

  /** A write fails on this scheme before it uploads rows that no cleanup would delete. */
  private static final String UNWRITABLE_LOCATION = "read-only-catalog://tablelog/data";

  private final TableEngine engine;
  private final ReadResponse version;
  private final IcebergLayout layout;
  private final StatisticsSelection statistics;
  private final boolean standalone;
  private final ExportFiles files;
  private final Executor encoders;
  private final PositionDeletes positionDeletes;

  private record ManifestBuilders(ManifestSet.Builder data, ManifestSet.Builder deletes) {}

  private ExportBuilder(
      TableEngine engine,
      ReadResponse version,
      UnaryOperator<String> createKey,
      @Nullable Export previous,
      boolean standalone,
      Executor encoders) {
    this.engine = engine;
    this.version = version;
    this.layout =
        new IcebergLayout(TableDefinition.fromProto(version.getDefinition()), engine.getStore());
    this.statistics = selectStatistics(layout.getDefinition(), version.getFileCount());
    this.standalone = standalone;
    Supplier<ExportFiles> createFiles =
        () -> new ExportFiles(engine.getStore(), createKey, engine.getParts().getScheduler());
    this.files = createFiles.get();
    this.positionDeletes =
        previous == null
            ? new PositionDeletes(engine.getStore(), createFiles)
            : previous.positionDeletes();
    this.encoders = encoders;
  }

  /**
   * Exports {@code version}, which must include its definition and which {@code lease} must pin.
   * The objects form an upload that no commit consumes, so cleanup deletes them with the lease.
   *
   * @param previous an earlier export under the same lease, or null for a full export
   */
  static Export exportVersion(
      TableEngine engine,
      ReadResponse version,
      ExportLease lease,
      @Nullable Export previous,
      Executor encoders) {
    ExportBuilder builder =
        new ExportBuilder(
            engine,
            version,
            new Upload(lease.getId(), 1)::createMetadataKey,
            previous,
            false,
            encoders);
    ManifestBuilders manifests =
        previous == null ? builder.exportAll() : builder.exportChanges(previous);
    ManifestSet data = manifests.data().build();
    ManifestSet deletes = manifests.deletes().build();
    byte[] response = builder.finishExport(data, deletes);
    return new Export(
        version, builder.layout, lease, builder.positionDeletes, data, deletes, response);
  }

  /** Writes a {@link StandaloneExport} of {@code version}, and returns its load response. */
  static byte[] exportStandalone(TableEngine engine, ReadResponse version, Executor encoders) {
    ExportBuilder builder =
        new ExportBuilder(
            engine,
            version,
            name -> StandaloneExport.PREFIX + "metadata/" + name,
            null,
            true,
            encoders);
    ManifestBuilders manifests = builder.exportAll();
    return builder.finishExport(manifests.data().build(), manifests.deletes().build());
  }

  /**
   * The readers' filters are unknown, so manifests get as many columns as the table's size allows.
   */
  static StatisticsSelection selectStatistics(TableDefinition definition, long fileCount) {
    long columnCount =
        Math.max(MIN_STATISTICS_COLUMN_COUNT, MAX_STATISTICS_COUNT / Math.max(fileCount, 1));
    return columnCount >= definition.getSchema().getFields().size()
        ? StatisticsSelection.ALL
        : StatisticsSelection.of(StatisticsPolicy.listFieldIds(definition, columnCount));
  }

  /** Writes one manifest for each page of the sorted index, so each covers a partition range. */
  private ManifestBuilders exportAll() {
    ManifestBuilders manifests = createBuilders(ManifestSet.EMPTY, ManifestSet.EMPTY);
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .setVersion(version.getVersion())
            .setPredicate(BoundPredicate.ALWAYS_TRUE.toProto());
    if (!statistics.includesAll()) {
      request.getStatisticsBuilder().addAllFieldIds(statistics.fieldIds());
    }
    ByteString token = ByteString.EMPTY;
    do {
      ReadResponse page = engine.readSnapshot(request.setResumeToken(token).build()).join();
      FileList pageFiles = FileList.fromBytes(page.getFiles());
      manifests.data().addManifest(pageFiles);
      manifests.deletes().addManifest(pageFiles.stream().filter(ExportBuilder::hasVector).toList());
      token = page.getResumeToken();
    } while (!token.isEmpty());
    return manifests;
  }

  /**
   * Reuses the manifests of {@code previous}, which has the same lease, that lost no file, unless a
   * full export is necessary or cheaper.
   */
  private ManifestBuilders exportChanges(Export previous) {
    long commitCount = version.getVersion() - previous.version().getVersion();
    if (!layout.canReuseManifestsOf(previous.layout())
        || commitCount
            > ALWAYS_REPLAYED_COMMIT_COUNT
                + version.getFileCount() / FILE_COUNT_PER_REPLAYED_COMMIT) {
      return exportAll();
    }
    ManifestBuilders manifests =
        createBuilders(previous.dataManifests(), previous.deleteManifests());
    return collectChanges(previous.version().getVersion(), manifests) ? manifests : exportAll();
  }

  private ManifestBuilders createBuilders(ManifestSet data, ManifestSet deletes) {
    return new ManifestBuilders(
        new ManifestSet.Builder(data, this::writeDataManifest, layout, files, encoders),
        new ManifestSet.Builder(deletes, this::writeDeleteManifest, layout, files, encoders));
  }

  private Manifest writeDataManifest(List<DataFile> dataFiles) {
    return Manifest.writeDataFiles(
        Iterables.transform(dataFiles, layout.createFileConverter()::apply), layout, files);
  }

  private Manifest writeDeleteManifest(List<DataFile> dataFiles) {
    return Manifest.writeDeleteFiles(
        positionDeletes.convertVectors(dataFiles, layout), layout, files);
  }

  /** Returns false if too many files changed. */
  private boolean collectChanges(long afterVersion, ManifestBuilders manifests) {
    ChangesRequest.Builder request =
        ChangesRequest.newBuilder()
            .setAfterVersion(afterVersion)
            .setThroughVersion(version.getVersion());
    while (request.getAfterVersion() < request.getThroughVersion()) {
      ChangesResponse page = engine.readChanges(request.build()).join();
      for (TimestampedEntry entry : page.getEntriesList()) {
        DataChange change = entry.getEntry().getData();
        long changedCount = change.getAdded().getFileCount() + change.getRemoved().getFileCount();
        if (changedCount
                + manifests.data().countChangedFiles()
                + manifests.deletes().countChangedFiles()
            > MAX_CHANGED_FILE_COUNT) {
          return false;
        }
        applyChange(
            loadFilesByPath(change.getRemoved()), loadFilesByPath(change.getAdded()), manifests);
      }
      request.setAfterVersion(page.getThroughVersion());
    }
    return true;
  }

  /** A path that is both removed and added has a new vector, and keeps its data manifest. */
  private static void applyChange(
      Map<String, DataFile> removed, Map<String, DataFile> added, ManifestBuilders manifests) {
    Maps.filterKeys(removed, path -> !added.containsKey(path))
        .values()
        .forEach(manifests.data()::removeFile);
    Maps.filterKeys(added, path -> !removed.containsKey(path))
        .values()
        .forEach(manifests.data()::addFile);
    removed.values().stream()
        .filter(ExportBuilder::hasVector)
        .forEach(manifests.deletes()::removeFile);
    added.values().stream().filter(ExportBuilder::hasVector).forEach(manifests.deletes()::addFile);
  }

  private static boolean hasVector(DataFile file) {
    return file.findDeletionVector().isPresent();
  }

  private Map<String, DataFile> loadFilesByPath(FileSet set) {
    return Maps.uniqueIndex(
        Iterables.transform(
            Iterables.concat(FileSets.loadFiles(set, engine.getParts(), part -> true).join()),
            statistics::projectFile),
        DataFile::getPhysicalPath);
  }

  private byte[] finishExport(ManifestSet data, ManifestSet deletes) {
    List<Manifest> manifests = new ArrayList<>(data.manifests());
    manifests.addAll(deletes.manifests());
    long fileCount = data.getFileCount();
    checkState(
        fileCount == version.getFileCount(),
        "The export of version=%s has %s files, expected %s",
        version.getVersion(),
        fileCount,
        version.getFileCount());
    TableHeader header =
        engine.runAtVersion(version.getVersion(), state -> completedFuture(state.header())).join();
    boolean hasImports = header.getImportLocationsCount() > 0;
    Map<String, String> properties = layout.createProperties(hasImports);
    if (!standalone) {
      properties.put(TableProperties.WRITE_DATA_LOCATION, UNWRITABLE_LOCATION);
    }
    String location = engine.getStore().getLocation(standalone ? StandaloneExport.PREFIX : "");
    TableMetadata metadata =
        SnapshotWriter.writeSnapshot(version, properties, location, layout, manifests, files);
    files.awaitWrites();
    Set<Integer> zeroDefaultIds = new HashSet<>(layout.getDefinition().getPartitionFieldIds());
    manifests.forEach(manifest -> zeroDefaultIds.removeAll(manifest.importedNullIds()));
    return LoadResponses.encodeResponse(metadata, hasImports ? zeroDefaultIds : Set.of());
  }
}
