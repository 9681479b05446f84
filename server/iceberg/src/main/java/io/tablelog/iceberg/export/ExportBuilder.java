package io.tablelog.iceberg.export;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.format.ExportSegment;
import io.tablelog.core.format.ExportSnapshot;
import io.tablelog.core.format.MisreadFile;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.schema.StatisticsPolicy;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.Purposes;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.iceberg.metadata.ManifestEncoder;
import io.tablelog.iceberg.metadata.SnapshotHistory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Writes the manifests and the manifest list of one version. Blocks, but not for the writes. */
final class ExportBuilder {
  /** Encoding statistics takes most of a full export's time: about a second for each million. */
  private static final long MAX_STATISTICS_COUNT = 4_000_000;

  private static final int MIN_STATISTICS_COLUMN_COUNT = 4;

  /** Separate requests for the delete files of this many files take two rounds. */
  private static final int MAX_UNLISTED_FILE_COUNT = 512;

  private final ExportedTable table;
  private final TableHeader header;
  private final SnapshotHistory history;
  private final ExportFiles output;
  private final IcebergLayout layout;
  private final StatisticsSelection statistics;
  private final SegmentWriter recentWriter;
  private final ManifestEncoder encoder;

  /** Prepares an export of {@code version}, which keeps the older snapshots of {@code history}. */
  ExportBuilder(ExportedTable table, long version, SnapshotHistory history, ExportFiles output) {
    this.table = table;
    this.header = table.readHeader(version);
    this.history =
        omitUnreadableAlteration(
            history.retainVersions(table.getRetainedVersion(), version - 1), table, header);
    this.output = output;
    this.layout = table.createLayout(header.getDefinition());
    this.statistics = selectStatistics(layout.getDefinition(), header.getFileCount());
    this.encoder = new ManifestEncoder(layout, version, output);
    this.recentWriter = new SegmentWriter(encoder, table, this::findMisreadFile, Runnable::run);
  }

  /**
   * The readers' filters are unknown, so manifests get as many columns as the table's size allows.
   */
  static StatisticsSelection selectStatistics(TableDefinition definition, long fileCount) {
    long columnCount =
        Math.max(MIN_STATISTICS_COLUMN_COUNT, MAX_STATISTICS_COUNT / Math.max(fileCount, 1));
    if (columnCount >= definition.getSchema().getFields().size()) {
      return StatisticsSelection.ALL;
    }
    Set<Integer> fieldIds = new TreeSet<>(StatisticsPolicy.listFieldIds(definition, columnCount));
    // Files of another specification have statistics for the current identity columns.
    if (definition.getPartitioning().hasEvolved()) {
      definition.getPartitionSpec().fields().forEach(field -> fieldIds.add(field.sourceId()));
    }
    return StatisticsSelection.of(fieldIds);
  }

  /** A migration's step has a version between its alteration and its data entry. */
  private static SnapshotHistory omitUnreadableAlteration(
      SnapshotHistory history, ExportedTable table, TableHeader header) {
    long version = header.getDefinitionVersion();
    return MigrationSources.findSource(header).isPresent()
            && !history.snapshots().isEmpty()
            && history.getCurrent().getVersion() == version
            && !table.hasReadableFiles(version)
        ? history.retainVersions(0, version - 1)
        : history;
  }

  /** Writes every manifest. */
  Export exportAll() {
    return finishExport(
        createRewriter(this::findMisreadFile, Set.of()).writeAll(), List.of(), List.of());
  }

  /** Writes every manifest of a table whose later snapshots must allow changelogs. */
  Export exportStandalone() {
    return finishExport(
        createRewriter(this::findMisreadFile, Set.of()).writeAll(), List.of(), List.of(), false);
  }

  /**
   * Rewrites the segments of {@code other}, an export of any version, that differ from this
   * version. The result has no recent files.
   */
  Export mergeChanges(Export other) {
    if (!layout.canReuseManifestsOf(other.layout()) || other.segments().isEmpty()) {
      return exportAll();
    }
    long afterVersion = Math.min(other.getVersion(), header.getVersion());
    long throughVersion = Math.max(other.getVersion(), header.getVersion());
    List<Entry> entries = table.readEntries(afterVersion, throughVersion);
    BitSet changedIndexes = new BitSet();
    SegmentRewriter rewriter;
    if (ExportedTable.isReplayable(entries, throughVersion - afterVersion)) {
      Set<DataFile> changedFiles = new TreeSet<>(other.recentFiles());
      Set<DataFile> addedFiles = new TreeSet<>();
      HotPartitions hotPartitions = new HotPartitions();
      for (Entry entry : entries) {
        for (DataFile removed : table.loadFiles(entry.getData().getRemoved())) {
          changedFiles.add(removed);
          addedFiles.remove(removed);
        }
        Iterable<DataFile> files = table.loadFiles(entry.getData().getAdded());
        hotPartitions.countCommit(files);
        for (DataFile added : files) {
          changedFiles.add(added);
          addedFiles.add(added);
        }
      }
      if (throughVersion == header.getVersion()) {
        convertNewVectors(addedFiles);
      }
      changedFiles.forEach(file -> changedIndexes.set(other.findSegment(file)));
      rewriter = createRewriter(other, changedFiles, hotPartitions.listPartitions());
    } else {
      changedIndexes.set(0, other.segments().size());
      rewriter = createRewriter(this::findMisreadFile, Set.of());
    }
    List<ExportSegment> segments = rewriter.rewriteSegments(other.segments(), changedIndexes, true);
    return finishExport(segments, List.of(), List.of());
  }

  /**
   * Applies the {@code entries} since {@code previous}. Only a segment that loses a file is
   * rewritten, and the small one of a hot partition. The other added files become recent files.
   */
  Export appendChanges(Export previous, List<Entry> entries) {
    if (!layout.canReuseManifestsOf(previous.layout())) {
      return exportAll();
    }
    Set<DataFile> recentFiles = new TreeSet<>(previous.recentFiles());
    BitSet changedIndexes = new BitSet();
    for (Entry entry : entries) {
      for (DataFile removed : table.loadFiles(entry.getData().getRemoved())) {
        if (!recentFiles.remove(removed)) {
          changedIndexes.set(previous.findSegment(removed));
        }
      }
      table.loadFiles(entry.getData().getAdded()).forEach(recentFiles::add);
    }
    // Beside a sequencer, a listing would delay every load, and rarely find a delete file.
    if (entries.stream()
            .noneMatch(
                entry ->
                    Purposes.getPurpose(entry) == EntryPurpose.UPSERT
                        && entry.getData().getReplacedFileCount() > 0)
        || recentFiles.size() > MAX_UNLISTED_FILE_COUNT) {
      convertNewVectors(recentFiles);
    }
    // The recent files share manifests, and so one partition specification.
    if (layout.getSpecs().size() > 1
        && recentFiles.stream().mapToInt(file -> layout.getSpec(file).specId()).distinct().count()
            > 1) {
      if (previous.segments().isEmpty()) {
        return exportAll();
      }
      recentFiles.stream()
          .filter(file -> !file.hasPartitionSpec(layout.getDefinition().getPartitionSpec()))
          .forEach(file -> changedIndexes.set(previous.findSegment(file)));
    }
    Set<Partition> hotPartitions = previous.listHotPartitions();
    recentFiles.stream()
        .filter(file -> hotPartitions.stream().anyMatch(file::isInPartition))
        .mapToInt(previous::findSegment)
        .filter(
            index ->
                previous.segments().get(index).getData().getFileCount()
                    < SegmentRewriter.MIN_TARGET_FILE_COUNT)
        .forEach(changedIndexes::set);
    SegmentRewriter rewriter = createRewriter(previous, new TreeSet<>(recentFiles), hotPartitions);
    recentFiles.removeIf(
        file -> !changedIndexes.isEmpty() && changedIndexes.get(previous.findSegment(file)));
    List<ExportSegment> segments =
        rewriter.rewriteSegments(previous.segments(), changedIndexes, false);
    // The copy keeps the decoded entries, which the files are views of, from staying in memory.
    List<DataFile> files =
        FileList.of(table.completeFiles(header.getVersion(), List.copyOf(recentFiles), statistics));
    return finishExport(segments, files, writeRecentFiles(files, hotPartitions, previous));
  }

  /** A manifest's range of partitions must not span a hot one, whose readers would open it. */
  private List<ExportSegment> writeRecentFiles(
      List<DataFile> files, Set<Partition> hotPartitions, Export previous) {
    List<Partition> boundaries = hotPartitions.stream().sorted().toList();
    ListMultimap<Integer, DataFile> filesByRange =
        Multimaps.index(
            files,
            file -> {
              int index = Collections.binarySearch(boundaries, file.getPartition());
              return index >= 0 ? 2 * index + 1 : 2 * (-index - 1);
            });
    return IntStream.rangeClosed(0, 2 * boundaries.size())
        .mapToObj(
            range ->
                recentWriter.writeSegment(
                    filesByRange.get(range),
                    range < previous.recentManifests().size()
                        ? previous.recentManifests().get(range)
                        : ExportSegment.getDefaultInstance()))
        .toList();
  }

  private void convertNewVectors(Set<DataFile> addedFiles) {
    if (!table.sharesDeleteObjects()) {
      table.resources().vectors().convertNewVectors(addedFiles, layout, output::countOtherWrite);
    }
  }

  private SegmentRewriter createRewriter(
      Export earlier, Set<DataFile> newFiles, Set<Partition> hotPartitions) {
    EarlierSearch search =
        new EarlierSearch(earlier.history().getCurrent().getMisreadFile(), newFiles);
    return createRewriter(files -> search.searchFiles(files, this::findMisreadFile), hotPartitions);
  }

  private SegmentRewriter createRewriter(
      Function<List<DataFile>, MisreadFile> search, Set<Partition> hotPartitions) {
    ExportResources resources = table.resources();
    return new SegmentRewriter(
        table,
        header,
        statistics,
        new SegmentWriter(encoder, table, search, resources.threads().encoders()),
        hotPartitions);
  }

  private MisreadFile findMisreadFile(List<DataFile> files) {
    return table
        .resources()
        .misreadFiles()
        .searchFiles(
            files,
            table.getEngine().getStore(),
            layout.getDefinition(),
            header,
            table.icebergFormat());
  }

  private Export finishExport(
      List<ExportSegment> segments,
      List<DataFile> recentFiles,
      List<ExportSegment> recentManifests) {
    return finishExport(segments, recentFiles, recentManifests, true);
  }

  private Export finishExport(
      List<ExportSegment> segments,
      List<DataFile> recentFiles,
      List<ExportSegment> recentManifests,
      boolean refusesChangelogs) {

    List<ExportSegment> allManifests = new ArrayList<>(segments);
    allManifests.addAll(recentManifests);
    ExportSnapshot snapshot =
        SnapshotHistory.writeSnapshot(header, layout, allManifests, refusesChangelogs, output);
    SnapshotHistory nextHistory = history.addSnapshot(snapshot, layout, table::readTimestampMs);
    Export export = new Export(layout, segments, recentFiles, recentManifests, nextHistory);
    checkState(
        export.getFileCount() == header.getFileCount(),
        "The export of version=%s has %s files, expected %s",
        header.getVersion(),
        export.getFileCount(),
        header.getFileCount());
    return export;
  }
}
