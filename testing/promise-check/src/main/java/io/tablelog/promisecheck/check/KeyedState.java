package io.tablelog.promisecheck.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.KeyedRequest.AppendKeyedRows;
import io.tablelog.promisecheck.history.KeyedRequest.ChangeRange;
import io.tablelog.promisecheck.history.KeyedRequest.KeyChange;
import io.tablelog.promisecheck.history.KeyedRequest.Upsert;
import io.tablelog.promisecheck.history.KeyedRow;
import io.tablelog.promisecheck.history.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The rows and delete markers of one version of a table with a primary key. Immutable.
 *
 * @param markerSequences by id, the sequence value of the last delete, which counts while the id
 *     has no row
 */
record KeyedState(boolean hasSequenceColumn, List<KeyedRow> rows, Map<Long, Long> markerSequences) {
  Digest computeDigest() {
    return Digest.computeDigest(rows);
  }

  List<KeyedRow> selectRows(long id) {
    return rows.stream().filter(row -> row.id() == id).toList();
  }

  /** Returns the state after an upsert, an append or a statement. */
  KeyedState executeRequest(Request request) {
    KeyedState next =
        new KeyedState(hasSequenceColumn, new ArrayList<>(rows), new HashMap<>(markerSequences));
    if (request instanceof Upsert upsert) {
      upsert.changes().forEach(next::applyChange);
    } else if (request instanceof AppendKeyedRows append) {
      next.rows.addAll(append.rows());
    } else if (request instanceof ChangeRange range) {
      List<KeyedRow> matches =
          rows.stream()
              .filter(row -> row.id() >= range.minId() && row.id() <= range.maxId())
              .toList();
      next.rows.removeAll(matches);
      if (range.isDelete()) {
        next.markerSequences.putAll(
            matches.stream()
                .collect(Collectors.toMap(KeyedRow::id, KeyedRow::sequence, Math::max)));
      } else {
        for (KeyedRow row : matches) {
          next.rows.add(
              new KeyedRow(row.partition(), row.id(), row.value() + 1, row.note(), row.sequence()));
        }
      }
    }
    return next;
  }

  /** Returns the rows that {@code other} lacks, each as often as it lacks them. */
  Multiset<KeyedRow> subtractRows(KeyedState other) {
    return Multisets.difference(HashMultiset.create(rows), HashMultiset.create(other.rows));
  }

  /**
   * Returns the state after the revert of a commit that changed {@code before} to {@code after}.
   */
  KeyedState revertChange(KeyedState before, KeyedState after) {
    List<KeyedRow> next = new ArrayList<>(rows);
    after.subtractRows(before).forEach(next::remove);
    next.addAll(before.subtractRows(after));
    return new KeyedState(hasSequenceColumn, next, markerSequences);
  }

  private void applyChange(KeyChange change) {
    KeyedRow row = change.row();
    List<KeyedRow> stored = selectRows(row.id());
    if (hasSequenceColumn
        && (stored.isEmpty()
            ? row.sequence() < markerSequences.getOrDefault(row.id(), Long.MIN_VALUE)
            : stored.stream().anyMatch(other -> row.sequence() < other.sequence()))) {
      return;
    }
    rows.removeAll(stored);
    if (change.isDelete()) {
      markerSequences.put(row.id(), row.sequence());
      return;
    }
    long note =
        row.note() == KeyedRow.NULL_NOTE && !stored.isEmpty() ? stored.get(0).note() : row.note();
    rows.add(new KeyedRow(row.partition(), row.id(), row.value(), note, row.sequence()));
  }
}
