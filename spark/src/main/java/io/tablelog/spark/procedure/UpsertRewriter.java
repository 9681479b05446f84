package io.tablelog.spark.procedure;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ObjectArrays;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Value;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.rewrite.FileRewrite;
import io.tablelog.jobs.rewrite.Rewriter;
import io.tablelog.spark.write.RowJobs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.internal.SQLConf;

/**
 * The rows of an upsert. A target row with a source row's key is replaced by that row. The inserted
 * rows start as the source files themselves, and each round removes the keys that it matched, so a
 * round rewrites only the files that the new commits affect.
 */
final class UpsertRewriter implements Rewriter {

  private final RowJobs jobs;
  private final List<DataFile> sourceFiles;
  private final List<Field> keys;
  private final Set<DataFile> matchedTargets = new LinkedHashSet<>();

  /** For each source file, the files with its rows that no processed match has removed. */
  private final Map<DataFile, List<DataFile>> insertedFiles = new LinkedHashMap<>();

  /** The two sides of the matches that {@link #insertedFiles} does not reflect yet. */
  private final Set<DataFile> unprocessedTargets = new LinkedHashSet<>();

  private final Set<DataFile> unprocessedSources = new LinkedHashSet<>();

  UpsertRewriter(RowJobs jobs, List<DataFile> sourceFiles, List<Field> keys) {
    this.jobs = jobs;
    this.sourceFiles = sourceFiles;
    this.keys = keys;
    sourceFiles.forEach(file -> insertedFiles.put(file, List.of(file)));
  }

  @Override
  public Predicate getReadPredicate() {
    return Predicates.and(keys.stream().map(this::coverKeys).toList());
  }

  private Predicate coverKeys(Field key) {
    List<Value> bounds = new ArrayList<>();
    for (DataFile file : sourceFiles) {
      int partitionIndex = file.getPartition().indexOf(key.id());
      ColumnStatistics statistics = file.findStatistics(key.id());
      if (partitionIndex >= 0) {
        Optional.ofNullable(file.getPartition().getValue(partitionIndex)).ifPresent(bounds::add);
      } else if (statistics == null
          || statistics.lowerBound() == null
          || statistics.upperBound() == null
          || statistics.nanCount() != 0) {
        return Predicates.alwaysTrue();
      } else {
        bounds.addAll(List.of(statistics.lowerBound(), statistics.upperBound()));
      }
    }
    return bounds.isEmpty()
            || jobs.getVersion().getDefinition().getPartitionFieldIds().contains(key.id())
        ? Predicates.in(key.name(), new TreeSet<>(bounds))
        : Predicates.between(key.name(), Collections.min(bounds), Collections.max(bounds));
  }

  @Override
  public List<FileRewrite> rewriteFiles(List<DataFile> files) {
    if (files.isEmpty()) {
      return List.of();
    }
    Row matches =
        jobs.readFiles(files, "t")
            .join(jobs.readFiles(sourceFiles, "s"), matchKeys("t", "s"))
            .agg(
                functions.collect_set(jobs.getFileColumn("t")),
                functions.collect_set(jobs.getFileColumn("s")))
            .first();
    List<DataFile> targets = jobs.selectFiles(files, matches.getList(0));
    List<DataFile> sources = jobs.selectFiles(sourceFiles, matches.getList(1));
    if (targets.isEmpty()) {
      return List.of();
    }
    matchedTargets.addAll(targets);
    unprocessedTargets.addAll(targets);
    unprocessedSources.addAll(sources);

    List<List<DataFile>> groups = FileGroups.packFiles(targets, RowJobs.MAX_GROUP_BYTES);
    Column matched = jobs.getColumn("r", keys.get(0)).isNotNull();
    Stream<Column> columns =
        jobs.getVersion().getSchema().getFields().stream()
            .map(
                field ->
                    functions
                        .when(matched, jobs.getColumn("r", field))
                        .otherwise(jobs.getColumn("l", field)));
    Dataset<Row> updated =
        RowJobs.renameColumns(
            joinGroups(groups, sources, "left_outer")
                .select(
                    Stream.concat(columns, Stream.of(functions.col(RowJobs.GROUP)))
                        .toArray(Column[]::new)),
            "u");
    updated = updated.withColumn(RowJobs.GROUP, jobs.getFileColumn("u"));
    List<Field> partitionFields = jobs.getVersion().getDefinition().getPartitionFields();
    // An update can move a row to another partition only if the key lacks a partition column.
    if (!keys.containsAll(partitionFields)) {
      updated =
          updated.sortWithinPartitions(
              ObjectArrays.concat(
                  functions.col(RowJobs.GROUP), jobs.getColumns("u", partitionFields)));
    }
    return jobs.writeGroups(groups, updated, "u");
  }

  /** A forgotten match may turn an update into an insert, so the inserted rows start over. */
  @Override
  public void discardFiles(List<DataFile> files) {
    files.forEach(matchedTargets::remove);
    unprocessedTargets.clear();
    unprocessedTargets.addAll(matchedTargets);
    for (DataFile source : sourceFiles) {
      if (!List.of(source).equals(insertedFiles.put(source, List.of(source)))) {
        unprocessedSources.add(source);
      }
    }
  }

  @Override
  public List<DataFile> writeInsertedRows() {
    List<DataFile> sources =
        unprocessedSources.stream()
            .filter(source -> !requireNonNull(insertedFiles.get(source)).isEmpty())
            .toList();
    if (!sources.isEmpty() && !unprocessedTargets.isEmpty()) {
      List<List<DataFile>> groups = sources.stream().map(insertedFiles::get).toList();
      List<FileRewrite> rewrites =
          jobs.writeGroups(
              groups, joinGroups(groups, List.copyOf(unprocessedTargets), "left_anti"), "l");
      for (int index = 0; index < sources.size(); index++) {
        insertedFiles.put(sources.get(index), rewrites.get(index).outputs());
      }
    }
    unprocessedSources.clear();
    unprocessedTargets.clear();
    return insertedFiles.values().stream().flatMap(List::stream).toList();
  }

  /**
   * Joins groups (prefix "l") with files (prefix "r"), and keeps the rows of each group together.
   */
  private Dataset<Row> joinGroups(
      List<List<DataFile>> groups, List<DataFile> rightFiles, String joinType) {
    List<DataFile> leftFiles = groups.stream().flatMap(List::stream).toList();
    long leftRowCount = FileGroups.sumRowCounts(leftFiles);
    long rightRowCount = FileGroups.sumRowCounts(rightFiles);
    Dataset<Row> left = jobs.readGroups(groups, "l");
    Dataset<Row> right = jobs.readFiles(rightFiles, "r");
    long maxBroadcastBytes = SQLConf.get().autoBroadcastJoinThreshold();
    // Spark's estimate ignores the length of strings, which the size of the files bounds from
    // below.
    long rowBytes =
        Math.max(
            right.schema().defaultSize(),
            FileGroups.sumByteCounts(rightFiles) / Math.max(1, rightRowCount));
    if (rightRowCount * rowBytes > maxBroadcastBytes && leftRowCount < rightRowCount) {
      right = right.join(jobs.readFiles(leftFiles, "k"), matchKeys("r", "k"), "left_semi");
      rightRowCount = leftRowCount;
    }
    return rightRowCount * rowBytes <= maxBroadcastBytes
        ? left.join(functions.broadcast(right), matchKeys("l", "r"), joinType)
        : left.join(right, matchKeys("l", "r"), joinType)
            .repartitionById(groups.size(), functions.col(RowJobs.GROUP));
  }

  private Column matchKeys(String leftPrefix, String rightPrefix) {
    return keys.stream()
        .map(key -> jobs.getColumn(leftPrefix, key).equalTo(jobs.getColumn(rightPrefix, key)))
        .reduce(Column::and)
        .orElseThrow();
  }
}
