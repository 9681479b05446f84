package io.tablelog.cli.demo;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tablelog.cli.demo.DemoHistory.GroupSummary;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The demo's table in memory, to which batches are applied one at a time. */
final class SerialTable {
  /** An id has two rows if a merge inserted it before a stream appended it. */
  private final ListMultimap<Long, Integer> scoresById = ArrayListMultimap.create();

  void applyBatch(DemoBatch batch) {
    for (long id : batch.listIds()) {
      switch (batch.getKind()) {
        case BACKFILL, STREAM -> scoresById.put(id, batch.getScore());
        case MERGE -> {
          int rowCount = Math.max(1, scoresById.get(id).size());
          scoresById.replaceValues(id, Collections.nCopies(rowCount, batch.getScore()));
        }
        case UPSERT ->
            scoresById.put(
                id, scoresById.removeAll(id).stream().reduce(batch.getScore(), Math::max));
        case DELETE -> scoresById.removeAll(id);
      }
    }
  }

  List<List<Object>> listRows() {
    return scoresById.entries().stream()
        .map(entry -> DemoBatch.createRow(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the result that a dashboard must get. */
  Map<Long, GroupSummary> summarizeGroups() {
    Map<Long, GroupSummary> groups = new HashMap<>();
    for (long id : scoresById.keySet()) {
      List<Integer> scores = scoresById.get(id);
      long scoreSum = scores.stream().mapToLong(Integer::longValue).sum();
      groups.merge(
          id / DemoBatch.GROUP_SIZE,
          new GroupSummary(scores.size(), 1, scoreSum),
          GroupSummary::addSummary);
    }
    return groups;
  }
}
