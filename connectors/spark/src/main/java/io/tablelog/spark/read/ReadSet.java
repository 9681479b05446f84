package io.tablelog.spark.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.TableCreation;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.jobs.JobResult;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.Warehouse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.jspecify.annotations.Nullable;

/**
 * What a write's query reads from the table that it writes. Spark plans INSERT ... SELECT as a
 * plain append, so the reads have to be found in the query plan.
 */
public final class ReadSet {
  /** On a relation with time travel, makes its scans count as reads of this head version. */
  public static final TreeNodeTag<TableVersion> VALIDATED_VERSION =
      new TreeNodeTag<>("tablelog.validatedVersion");

  private final TableVersion target;
  private final boolean removesRows;
  private final Optional<ReadVersions.Declaration> readVersion;
  private final Set<EarlierRead> rddReads = new HashSet<>();
  private final List<Predicate> predicates = new ArrayList<>();
  private final Set<Long> ownVersions = new HashSet<>();
  private @Nullable Snapshot oldestSnapshot;
  private @Nullable LogicalPlan microBatchPlan;
  private boolean dependsOnFileLayout;

  private ReadSet(
      TableVersion target, boolean removesRows, Optional<ReadVersions.Declaration> readVersion) {
    this.target = target;
    this.removesRows = removesRows;
    this.readVersion = readVersion;
  }

  /**
   * Returns the read that a batch write declares with {@link ReadVersions}, if any.
   *
   * @param removesRows whether the write is an overwrite or a row change. Without a declaration,
   *     those validate the reads behind their RDDs.
   */
  public static ReadSet findDeclaredReads(
      TableVersion target, Map<String, String> options, boolean removesRows) {
    ReadSet reads = new ReadSet(target, removesRows, ReadVersions.findReadVersion(options));
    reads
        .readVersion
        .filter(version -> !version.equals(ReadVersions.NONE))
        .ifPresent(
            version ->
                reads.addRead(
                    EarlierRead.ofDeclaredVersion(target, version).advanceVersion(target)));
    return reads;
  }

  /** Returns the reads of the SQL execution that runs on this thread. */
  public static ReadSet findReads(TableVersion target) {
    return addStatement(createEmpty(target), /* isOverwrite= */ false);
  }

  /** Like {@link #findReads(TableVersion)}, with those of {@link #findDeclaredReads}. */
  public static ReadSet findReads(
      TableVersion target, Map<String, String> options, boolean removesRows) {
    return addStatement(findDeclaredReads(target, options, removesRows), removesRows);
  }

  /** Returns the reads of a running upsert, which validates the same ones as a row change. */
  public static ReadSet findUpsertReads(TableVersion target, Map<String, String> options) {
    return addStatement(
        findDeclaredReads(target, options, /* removesRows= */ true), /* isOverwrite= */ false);
  }

  private static ReadSet addStatement(ReadSet reads, boolean isOverwrite) {
    QueryExecution statement =
        SQLExecution.getQueryExecution(DriverResources.getCurrent().getExecutionId());
    findForeachBatchQuery().ifPresent(reads::addMicroBatch);
    reads.addPlan(statement.optimizedPlan());
    if (isOverwrite) {
      reads.addCollectedReads(statement.analyzed());
    }
    DeferredQueries.listAllBranches(statement.optimizedPlan())
        .forEach(branch -> reads.addDeferredQueries(statement, branch));
    return reads;
  }

  /** Adds the collections from which the rows of an analyzed overwrite may come. */
  public void addCollectedReads(LogicalPlan overwrite) {
    CollectedReads collected = CollectedReads.of(SparkSession.active());
    collected.recordWriteAttempt(target);
    if (readVersion.isEmpty()) {
      List<Object> origins = DriverRows.listOrigins(overwrite);
      collected.checkNoReplacement(target, origins);
      collected
          .listReads(target, origins)
          .forEach(reads -> addRead(reads.union().advanceVersion(target)));
    }
  }

  /** Returns the check of an analyzed row change or upsert that has these reads. */
  public CollectedRowCheck createCollectedRowCheck(LogicalPlan statement) {
    CollectedReads collected = CollectedReads.of(SparkSession.active());
    List<Object> origins = DriverRows.listOrigins(statement);
    if (readVersion.isEmpty()) {
      collected.checkNoReplacement(target, origins);
    }
    List<CollectedReads.Reads> reads = collected.listReads(target, origins);
    if (!reads.isEmpty()) {
      collected.recordWriteAttempt(target);
    }
    return new CollectedRowCheck(
        readVersion.isPresent()
            ? List.of()
            : reads.stream().flatMap(scans -> scans.latestRuns().stream()).distinct().toList());
  }

  /** Adds the reads of a branch of a multi-insert that its optimized plan does not show. */
  public void addDeferredQueries(QueryExecution statement, LogicalPlan branch) {
    DeferredQueries.listPinnedQueries(statement, branch).forEach(this::planQuery);
  }

  /** Returns the reads behind the rows of foreachBatch, or none on any other thread. */
  public static ReadSet findMicroBatchReads(TableVersion target) {
    ReadSet reads = createEmpty(target);
    findForeachBatchQuery().ifPresent(reads::addMicroBatch);
    return reads;
  }

  private static Optional<StreamExecution> findForeachBatchQuery() {
    return StreamingQueries.findCurrentQuery().filter(StreamingQueries::usesForeachBatch);
  }

  /**
   * Adds the reads behind the rows of foreachBatch, which Spark passes without their plan. Only the
   * commits up to the first that changes the table's rows have them, because later ones would
   * conflict with it.
   */
  private void addMicroBatch(StreamExecution query) {
    LogicalPlan plan = query.lastExecution().optimizedPlan();
    if (plan.getTagValue(getCommitTag()).isEmpty()) {
      addPlan(plan);
      microBatchPlan = plan;
    }
  }

  /** Records that a commit has validated these reads, unless {@code result} changed no rows. */
  public void recordCommit(JobResult result) {
    if (result.added().fileCount() + result.removed().fileCount() > 0) {
      recordCommit(result.version());
    }
  }

  /** Records that the commit {@code version} changed the table and validated these reads. */
  public void recordCommit(long version) {
    rddReads.forEach(read -> read.addOwnCommit(version));
    CollectedReads.of(SparkSession.active()).addOwnCommit(target, version);
    if (microBatchPlan != null) {
      microBatchPlan.setTagValue(getCommitTag(), true);
    }
  }

  /** Records that the session has given {@code tableName} to a table, by a creation or a rename. */
  public static void recordOwnReplacement(Warehouse warehouse, String tableName) {
    CollectedReads.of(SparkSession.active())
        .recordOwnReplacement(Warehouse.resolveTableLocation(warehouse.getCatalog(), tableName));
  }

  private TreeNodeTag<Boolean> getCommitTag() {
    return new TreeNodeTag<>("tablelog.committed." + target.resolveAddress());
  }

  public static ReadSet createEmpty(TableVersion target) {
    return new ReadSet(target, false, Optional.empty());
  }

  /** Plans a query, and adds its reads. */
  public QueryExecution planQuery(LogicalPlan plan) {
    QueryExecution query =
        SparkSession.active().sessionState().executePlan(plan, CommandExecutionMode.ALL());
    addPlan(query.optimizedPlan());
    return query;
  }

  /**
   * Adds reads of an earlier version.
   *
   * @throws io.tablelog.client.CommitConflictException if their rows have changed since
   */
  public void addUnchangedReads(ReadSet earlierReads) {
    if (!earlierReads.isEmpty()) {
      try (Transaction transaction = earlierReads.beginTransaction()) {
        transaction.checkConflicts();
      }
      predicates.addAll(earlierReads.predicates);
    }
  }

  /** Returns a predicate that matches every row that was read. */
  public Predicate getPredicate() {
    return Predicates.or(predicates);
  }

  /** Returns whether compaction would change what was read. */
  public boolean dependsOnFileLayout() {
    return dependsOnFileLayout;
  }

  /**
   * Adds the reads of an optimized plan.
   *
   * @throws CommitConflictException if the rows behind one of its validated RDDs have changed
   */
  public void addPlan(LogicalPlan plan) {
    PlanInputs inputs = new PlanInputs(plan);
    inputs.getScans().forEach(this::addRead);
    for (EarlierRead read : RddReads.findReads(inputs.getRdds())) {
      if (read.readsTable(target) && rddReads.add(read) && requiresValidation(read)) {
        addRead(read.advanceVersion(target));
      }
    }
  }

  private boolean requiresValidation(EarlierRead read) {
    // Where the stream is known, addMicroBatch decides which of its writes have its reads.
    return readVersion.isEmpty()
        && (read.isMicroBatchRead() ? findForeachBatchQuery().isEmpty() : removesRows);
  }

  private void addRead(TableRead read) {
    addRead(read.version(), read.predicate());
    dependsOnFileLayout |= read.dependsOnFileLayout() && read.version().readsHeadOf(target);
  }

  /** Lets these reads precede a commit of an earlier branch of the same multi-insert. */
  public void addOwnCommit(long version) {
    ownVersions.add(version);
  }

  public void addRead(TableVersion version, Predicate predicate) {
    if (version.readsPredecessorOf(target)) {
      throw new CommitConflictException(
          "Version %s replaced table %s, of which this write has read version %s"
              .formatted(
                  target.snapshot().getIncarnation(),
                  target.table().getName(),
                  version.snapshot().getVersion()),
          target.snapshot().getIncarnation(),
          List.of());
    }
    if (version.readsHeadOf(target)) {
      predicates.add(predicate);
      if (oldestSnapshot == null || version.snapshot().getVersion() < oldestSnapshot.getVersion()) {
        oldestSnapshot =
            version.table().getLocation().equals(target.table().getLocation())
                    && version.storage().equals(target.storage())
                ? version.snapshot()
                : target.table().getSnapshotAt(version.snapshot().getVersion());
      }
    }
  }

  /**
   * Returns whether a read precedes the head that the write was planned on, as that of a cached
   * table can.
   */
  public boolean isStale() {
    return oldestSnapshot != null && oldestSnapshot.getVersion() < target.snapshot().getVersion();
  }

  /** Returns whether the commit {@code version} may have changed what these reads return. */
  public boolean includesCommit(long version) {
    return oldestSnapshot != null
        && oldestSnapshot.getVersion() >= version
        && Iterables.any(
            target.table().readChanges(version - 1, version, getPredicate()),
            commit -> !commit.addedFiles().isEmpty() || !commit.removedFiles().isEmpty());
  }

  public boolean isEmpty() {
    return predicates.isEmpty();
  }

  /** Begins a transaction that has made these reads, at the oldest of their versions. */
  public Transaction beginTransaction() {
    Transaction transaction =
        oldestSnapshot == null
            ? target.table().beginTransaction()
            : target.table().beginTransaction(oldestSnapshot);
    try {
      // The predicates name columns of the version that the query was planned on.
      target.applySchemaChanges(transaction);
      predicates.forEach(transaction::recordRead);
      if (!ownVersions.isEmpty()) {
        transaction.advanceReadVersion().forEach(this::checkUnchanged);
        target.applySchemaChanges(transaction);
      }
      return transaction;
    } catch (RuntimeException e) {
      transaction.close();
      throw e;
    }
  }

  private void checkUnchanged(Change commit) {
    long version = commit.entry().version();
    if (!ownVersions.contains(version) && changesResult(commit, dependsOnFileLayout)) {
      throw new CommitConflictException(
          "Version %s changed rows that this branch of the statement read. Earlier branches have committed as versions %s."
              .formatted(version, ownVersions),
          version,
          List.of());
    }
  }

  /** Returns whether {@code commit}, with only the files that match a scan, changed its result. */
  static boolean changesResult(Change commit, boolean dependsOnFileLayout) {
    return (commit.entry().kind() != HistoryEntry.Kind.COMPACTION || dependsOnFileLayout)
        && !(commit.addedFiles().isEmpty() && commit.removedFiles().isEmpty());
  }

  /** Records these reads in the commit that replaces their table. */
  public void recordReads(TableCreation replacement) {
    predicates.forEach(
        predicate -> replacement.recordRead(requireNonNull(oldestSnapshot), predicate));
  }

  /** Returns a check that the table still has the columns that these reads saw. */
  public DefinitionCheck createSchemaCheck() {
    return oldestSnapshot == null
        ? DefinitionCheck.NONE
        : DefinitionCheck.requireSchema(oldestSnapshot.getDefinition().getSchema());
  }
}
