package io.tablelog.migration.delta;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import io.delta.kernel.SnapshotBuilder;
import io.delta.kernel.TableManager;
import io.delta.kernel.data.ColumnVector;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.data.Row;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.ScanImpl;
import io.delta.kernel.internal.SnapshotImpl;
import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.actions.RemoveFile;
import io.delta.kernel.internal.actions.SetTransaction;
import io.delta.kernel.internal.replay.ActionWrapper;
import io.delta.kernel.internal.replay.ActionsIterator;
import io.delta.kernel.internal.replay.LogReplay;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.FileStatus;
import io.tablelog.core.file.Partition;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.migration.source.ParallelTasks;
import io.tablelog.migration.source.SourceChanges;
import io.tablelog.migration.source.SourceContext;
import io.tablelog.migration.source.SourceFile;
import io.tablelog.migration.source.SourceRoot;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.migration.source.SourceTable;
import io.tablelog.parquet.store.Transfers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** The latest version of a Delta table, or the one before its fence. */
public final class DeltaSource implements SourceTable {
  private static final StructType FILE_ACTIONS =
      new StructType().add("add", AddFile.FULL_SCHEMA).add("remove", RemoveFile.FULL_SCHEMA);
  private static final Pattern QUERY_ID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final int FILES_PER_TASK = 64;

  private final SourceRoot root;
  private final Engine engine;
  private final DeltaCommits commits;
  private final SnapshotImpl snapshot;
  private final TableDefinition definition;
  private final DeltaFiles files;

  /** The versions with a commit file, from that of the table's last step on. */
  private final List<Long> recentVersions;

  /** Opens the table in {@code directory}. */
  public DeltaSource(SourceContext context, String directory) {
    root = new SourceRoot(directory);
    engine = new LogEngine(context.storage());
    commits = new DeltaCommits(context.storage(), root.getLocation() + "/_delta_log");
    MigrationSource previous = context.previous();
    recentVersions =
        previous == null ? List.of() : commits.listVersions(Math.max(0, previous.getSnapshotId()));
    SnapshotBuilder builder = TableManager.loadSnapshot(root.getLocation());
    if (!recentVersions.isEmpty()) {
      long lastVersion = recentVersions.get(recentVersions.size() - 1);
      builder = builder.atVersion(commits.isFence(lastVersion) ? lastVersion - 1 : lastVersion);
    }
    snapshot = (SnapshotImpl) builder.build(engine);
    for (String feature : snapshot.getProtocol().getWriterFeatures()) {
      checkArgument(
          !feature.matches(
              "(catalogManaged|catalogOwned|coordinatedCommits|managedCommit|redirect).*"),
          "it has the feature %s, so its directory may lack some of its commits",
          feature);
    }
    DeltaSchema schema = new DeltaSchema(snapshot.getMetadata(), context.current());
    definition =
        schema.createDefinition(
            snapshot.getMetadata(), snapshot.getPartitionColumnNames(), context);
    files =
        new DeltaFiles(
            context,
            root,
            schema,
            definition,
            DeltaSchema.getMappingMode(snapshot.getMetadata()).equals("id"));
  }

  @Override
  public MigrationSource.Builder describeSource() {
    return MigrationSource.newBuilder()
        .setFormat(MigrationSource.Format.DELTA)
        .setRoot(root.getLocation())
        .setLocation(root.getLocation())
        .setTableId(snapshot.getMetadata().getId())
        .setSnapshotId(snapshot.getVersion())
        .setRevision(snapshot.getVersion())
        .setCommitEtag(commits.readEtag(snapshot.getVersion()))
        .setOwnsFiles(true);
  }

  @Override
  public TableDefinition getDefinition() {
    return definition;
  }

  @Override
  public void visitFiles(Consumer<SourceFile> visitor) {
    try (var batches = ((ScanImpl) snapshot.getScanBuilder().build()).getScanFiles(engine, true)) {
      Iterator<List<Row>> tasks =
          Iterators.partition(
              Iterators.concat(Iterators.transform(batches, FilteredColumnarBatch::getRows)),
              FILES_PER_TASK);
      ParallelTasks.runTasks(
          tasks,
          rows ->
              rows.forEach(
                  row ->
                      visitor.accept(
                          files.convertFile(
                              row.getStruct(InternalScanFileUtils.ADD_FILE_ORDINAL)))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Optional<SourceChanges> readChanges(MigrationSource previous) {
    List<Long> versions =
        recentVersions.stream()
            .filter(
                version -> version > previous.getSnapshotId() && version <= snapshot.getVersion())
            .toList();
    // A log that was restored from a backup may have reused the previous version's number.
    if (versions.size() != snapshot.getVersion() - previous.getSnapshotId()
        || previous.getCommitEtag().isEmpty()
        || !previous.getCommitEtag().equals(commits.readEtag(previous.getSnapshotId()))) {
      return Optional.empty();
    }
    Map<String, Row> added = new HashMap<>();
    Map<String, Optional<Partition>> removed = new HashMap<>();
    Set<String> formerPaths = new HashSet<>();
    for (List<Row> actions :
        Transfers.runOnThreads(versions, THREAD_COUNT, this::readFileActions)) {
      // A commit that replaces a vector removes and adds one path, in either order.
      for (Row remove : selectActions(actions, "remove")) {
        String path = files.resolvePath(remove);
        if (added.remove(path) == null) {
          formerPaths.add(path);
        }
        removed.putIfAbsent(path, files.findRemovedPartition(remove));
      }
      selectActions(actions, "add").forEach(add -> added.put(files.resolvePath(add), add));
    }
    return Optional.of(
        new SourceChanges(
            Transfers.runOnThreads(List.copyOf(added.values()), THREAD_COUNT, files::convertFile),
            removed,
            formerPaths,
            OptionalLong.empty()));
  }

  /** Delta's sink commits under its query's id, which Tablelog's sink prefixes. */
  @Override
  public Map<String, Long> readStreamPositions() {
    Map<String, Long> positions = new HashMap<>();
    Map<String, Long> commitVersions = new HashMap<>();
    try (var batches =
        new ActionsIterator(
            engine,
            snapshot.getLogSegment().allLogFilesReversed(),
            LogReplay.SET_TRANSACTION_READ_SCHEMA,
            Optional.empty())) {
      while (batches.hasNext()) {
        ActionWrapper batch = batches.next();
        ColumnVector column = batch.getColumnarBatch().getColumnVector(0);
        for (int index = 0; index < column.getSize(); index++) {
          SetTransaction action = SetTransaction.fromColumnVector(column, index);
          if (action != null
              && commitVersions.computeIfAbsent(action.getAppId(), id -> batch.getVersion())
                  == batch.getVersion()) {
            positions.put(action.getAppId(), action.getVersion());
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map.copyOf(positions)
        .forEach(
            (appId, version) -> {
              if (QUERY_ID.matcher(appId).matches()) {
                positions.putIfAbsent("spark-" + appId, version);
              }
            });
    return positions;
  }

  @Override
  public boolean mayBeManaged() {
    return commits.mayBeManaged();
  }

  @Override
  public boolean tryFence() {
    return commits.tryFence(snapshot.getVersion(), snapshot.getProtocol());
  }

  @Override
  public void checkFinalState() {
    checkState(
        commits.endsWithFence(snapshot.getVersion() + 1),
        "A writer without conditional writes has replaced the fence of %s; stop it, and run adopt again",
        root.getLocation());
  }

  /** Returns whether the log of an adopted {@code source} still ends with its fence. */
  public static boolean isFenced(SourceStorage storage, MigrationSource source) {
    return new DeltaCommits(storage, source.getRoot() + "/_delta_log")
        .endsWithFence(source.getSnapshotId() + 1);
  }

  @Override
  public String describeFenceRemoval() {
    return "delete the last commit file in %s, whose operation is ADOPT BY TABLELOG"
        .formatted(commits.logDirectory());
  }

  private List<Row> readFileActions(long version) {
    List<Row> actions = new ArrayList<>();
    FileStatus file = FileStatus.of(commits.getLocation(version));
    try (var batches =
        engine
            .getJsonHandler()
            .readJsonFiles(
                Utils.singletonCloseableIterator(file), FILE_ACTIONS, Optional.empty())) {
      batches.forEachRemaining(batch -> batch.getRows().forEachRemaining(actions::add));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return actions;
  }

  private static List<Row> selectActions(List<Row> actions, String name) {
    int index = FILE_ACTIONS.indexOf(name);
    return actions.stream()
        .filter(action -> !action.isNullAt(index))
        .map(action -> action.getStruct(index))
        .toList();
  }
}
