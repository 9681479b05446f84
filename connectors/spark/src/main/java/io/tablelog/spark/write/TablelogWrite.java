package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.spark.session.Interrupts.callInterruptibly;
import static java.util.Objects.requireNonNull;

import io.tablelog.client.BatchId;
import io.tablelog.core.schema.Schema;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.TableVersion;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.execution.datasources.v2.FileBatchWrite;

/** A batch write, or one micro-batch of a streaming write. */
final class TablelogWrite extends PartitionedWrite implements RetryableWrite {
  private final TableVersion target;
  private final LogicalWriteInfo info;
  private final String operation;
  private final boolean overwrites;
  private final AppendRerun rerun;
  private boolean streaming;
  private OptionalLong committedVersion = OptionalLong.empty();

  TablelogWrite(
      TableVersion target,
      LogicalWriteInfo info,
      boolean overwrites,
      boolean hasCatalog,
      AppendRerun rerun) {
    super(target.getDefinition(), info.schema(), hasCatalog);
    this.target = target;
    this.info = info;
    this.rerun = rerun;
    this.operation = overwrites ? "overwrite" : "append";
    this.overwrites = overwrites;
  }

  @Override
  public String description() {
    return operation + " " + target.table().getName();
  }

  @Override
  boolean shufflesRows() {
    return streaming
        ? MicroBatchWrite.shufflesRows(info)
        : parseOptions().findShuffle().orElse(true);
  }

  @Override
  public boolean distributionStrictlyRequired() {
    return streaming;
  }

  @Override
  public BatchWrite toBatch() {
    Map<TablelogWrite, LogicalPlan> branches = listBranches();
    LogicalPlan command = requireNonNull(branches.get(this));
    WriteOptions options = parseOptions();
    checkSchemaChanges(List.copyOf(branches.keySet()));
    TableVersion version = resolveTarget(branches.keySet());
    Optional<RowCondition> condition = Overwrites.findCondition(version, command, options);
    Optional<Replacement> replacement =
        Overwrites.findReplacement(version, command, options, condition);
    List<Expression> conversion =
        InputColumns.addCheck(InputColumns.createConversion(version, info.schema()), condition);
    Optional<BatchId> batch = BatchIds.takeBatchId(info.options());
    ReplayChecks.checkNewWrite(version.table(), batch);
    checkLaterBranches(branches, batch);
    ReadSet reads = ReadSet.findReads(version, info.options(), overwrites);
    branches.keySet().stream()
        .filter(branch -> branch.target.readsHeadOf(version))
        .forEach(branch -> branch.committedVersion.ifPresent(reads::addOwnCommit));
    DriverCommit commit = new DriverCommit(version, operation, reads, replacement.orElse(null));
    if (conversion.isEmpty() && options.getFileLimits().equals(FileLimits.DEFAULT)) {
      commit.allowRerun(rerun);
    }
    return new FileBatchWrite(
        new TaskWriterFactory(
            version.getFiles(), commit.getFileAllocator(), options.getFileLimits(), conversion),
        files -> {
          if (commit.commitFiles(files, batch).duplicate()) {
            KeepCommittedState.checkStoredState();
          }
          committedVersion = commit.findCommittedVersion();
        });
  }

  /** Returns the target without its pending changes if an earlier branch has committed them. */
  private TableVersion resolveTarget(Set<TablelogWrite> branches) {
    return branches.stream()
        .filter(branch -> branch.changesSchemaOf(target) && branch.committedVersion.isPresent())
        .map(
            branch ->
                callInterruptibly(
                    () -> target.table().getSnapshotAt(branch.committedVersion.orElseThrow())))
        .filter(snapshot -> snapshot.getDefinition().getSchema().equals(target.getSchema()))
        .findFirst()
        .map(
            snapshot ->
                new TableVersion(target.table(), snapshot, target.storage(), target.timeTravel()))
        .orElse(target);
  }

  private boolean changesSchemaOf(TableVersion table) {
    return target.readsHeadOf(table) && !target.pendingChanges().isEmpty();
  }

  /** Spark plans all branches on one schema, so a change by one can invalidate a later one. */
  private static void checkSchemaChanges(List<TablelogWrite> branches) {
    for (int index = 1; index < branches.size(); index++) {
      TablelogWrite later = branches.get(index);
      for (TablelogWrite earlier : branches.subList(0, index)) {
        checkArgument(
            !earlier.changesSchemaOf(later.target)
                || later.canCommitUnder(earlier.target.getSchema()),
            "An INSERT clause changes the schema of table %s, on which a later clause depends; run ALTER TABLE first, or use separate statements",
            later.target.table().getName());
      }
    }
  }

  private boolean canCommitUnder(Schema evolvedSchema) {
    return ReadSet.findReads(target).isEmpty()
        && (target.pendingChanges().isEmpty()
            ? !overwrites
            : target.getSchema().equals(evolvedSchema));
  }

  private WriteOptions parseOptions() {
    return WriteOptions.parseOptions(info.options().asCaseSensitiveMap());
  }

  /** Returns the writes of the running statement, in order, each with its command. */
  private static Map<TablelogWrite, LogicalPlan> listBranches() {
    LogicalPlan statement =
        DriverResources.getCurrent().findExecution().orElseThrow().optimizedPlan();
    Map<TablelogWrite, LogicalPlan> branches = new LinkedHashMap<>();
    for (LogicalPlan command : WriteStatements.listWrites(statement)) {
      if (WriteStatements.findWrite(command).orElse(null) instanceof TablelogWrite write) {
        branches.put(write, command);
      }
    }
    return branches;
  }

  /** Each branch of a multi-insert is a commit, so an invalid one must fail before the first. */
  private void checkLaterBranches(
      Map<TablelogWrite, LogicalPlan> branches, Optional<BatchId> batch) {
    Map<TablelogWrite, BatchId> batches = new HashMap<>();
    batch.ifPresent(id -> batches.put(this, id));
    for (TablelogWrite branch :
        branches.keySet().stream().dropWhile(branch -> !branch.equals(this)).skip(1).toList()) {
      var unused =
          Overwrites.findCondition(
              branch.target, requireNonNull(branches.get(branch)), branch.parseOptions());
      BatchIds.findBatchId(branch.info.options())
          .ifPresent(
              id -> {
                checkArgument(
                    batches.entrySet().stream()
                        .noneMatch(
                            earlier ->
                                isSameBatch(earlier.getValue(), id)
                                    && earlier.getKey().target.readsHeadOf(branch.target)),
                    "Several INSERT clauses write table %s as batch %s; give each its own batch-number in its WITH options",
                    branch.target.table().getName(),
                    id);
                batches.put(branch, id);
              });
    }
  }

  private static boolean isSameBatch(BatchId first, BatchId second) {
    return first.writerId().equals(second.writerId())
        && first.batchNumber() == second.batchNumber();
  }

  /** Spark calls this method before it asks for the distribution. */
  @Override
  public StreamingWrite toStreaming() {
    streaming = true;
    return new MicroBatchWrite(info, operation, overwrites ? Overwrites.ALL_ROWS : null);
  }

  @Override
  public Optional<Runnable> planRerun() {
    return RetryableWrite.planRerun(target, info.options(), operation);
  }
}
