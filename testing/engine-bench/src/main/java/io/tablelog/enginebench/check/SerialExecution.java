package io.tablelog.enginebench.check;

import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.enginebench.workload.Settings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Applies batches to the loaded table one at a time, in memory. It stores only changed users. */
public final class SerialExecution {
  private record UserRow(long revision, long seed) {}

  private final Settings settings;
  private final Map<Long, List<UserRow>> rowsByUserId = new HashMap<>();
  private final Map<Job, Long> appendedRowCounts = new HashMap<>();

  public SerialExecution(Settings settings) {
    this.settings = settings;
  }

  /**
   * Applies the commits of {@code jobs}, in the order of {@code history}. A writer's commit holds
   * its next rows, because a Flink checkpoint may end at any row.
   */
  public void applyHistory(List<Job> jobs, List<Commit> history) {
    Map<String, Job> jobsByName = new HashMap<>();
    jobs.forEach(job -> jobsByName.put(job.getName(), job));
    for (Commit commit : history) {
      Job job = jobsByName.get(commit.writerId());
      if (job != null && job.kind().isAppend()) {
        long end = appendedRowCounts.merge(job, commit.addedRowCount(), Long::sum);
        changeUsers(
            job.getAppendedRows(end - commit.addedRowCount(), end),
            (rows, seed) -> rows.add(new UserRow(0, seed)));
      } else if (job != null) {
        applyStatement(job, commit.batchNumber());
      }
    }
  }

  /** Applies a batch of a merge or delete job. */
  public void applyStatement(Job job, long batchNumber) {
    changeUsers(
        job.getBatchRows(batchNumber),
        job.kind() == Job.Kind.DELETE ? (rows, seed) -> rows.clear() : SerialExecution::upsertUser);
  }

  /** Returns the digest that the table must have. */
  public RowDigest computeDigest() {
    return IntStream.range(0, settings.dayCount())
        .parallel()
        .mapToObj(this::computeDayDigest)
        .reduce(RowDigest.EMPTY, RowDigest::addDigest);
  }

  private RowDigest computeDayDigest(int day) {
    RowDigest digest = RowDigest.EMPTY;
    RowRange keys = RowRange.ofLoadedDay(settings, day);
    for (int keyIndex = 0; keyIndex < settings.getKeysPerDay(); keyIndex++) {
      long userId = keys.getUserId(keyIndex);
      List<UserRow> changedRows = rowsByUserId.get(userId);
      for (UserRow row : changedRows != null ? changedRows : getLoadedRows(day, keyIndex)) {
        digest = digest.addRow(userId, day, row.revision(), row.seed());
      }
    }
    return digest;
  }

  private static void upsertUser(List<UserRow> rows, long seed) {
    if (rows.isEmpty()) {
      rows.add(new UserRow(0, seed));
    } else {
      rows.replaceAll(row -> new UserRow(row.revision() + 1, seed));
    }
  }

  /** Passes the table's rows of each source row's user, and that row's seed, to {@code change}. */
  private void changeUsers(RowRange source, BiConsumer<List<UserRow>, Long> change) {
    for (long number = source.start(); number < source.end(); number++) {
      List<UserRow> loadedRows = getLoadedRows(source.getDay(number), source.getKeyIndex(number));
      change.accept(
          rowsByUserId.computeIfAbsent(
              source.getUserId(number), unused -> new ArrayList<>(loadedRows)),
          source.getSeed(number));
    }
  }

  private List<UserRow> getLoadedRows(int day, int keyIndex) {
    return keyIndex < settings.getLoadedRowsPerDay()
        ? List.of(new UserRow(0, RowRange.ofLoadedDay(settings, day).getSeed(keyIndex)))
        : List.of();
  }
}
