package io.tablelog.planner.task;

import io.tablelog.planner.source.KeyCandidates;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/**
 * The key hashes of a file's matched rows. With them the driver finds the actions that a change of
 * the source outdates, without reading the file.
 *
 * @param outdated the positions whose actions the next round takes back
 * @param reevaluated those of them that it evaluates again
 */
public record KeyedRows(List<KeyCandidates> keys, PackedBitmap outdated, PackedBitmap reevaluated)
    implements Serializable {
  static final KeyedRows NONE = ofKeys(List.of());

  static KeyedRows ofKeys(List<KeyCandidates> keys) {
    return new KeyedRows(List.copyOf(keys), PackedBitmap.EMPTY, PackedBitmap.EMPTY);
  }

  /** Returns empty if no row has a key of {@code needsEvaluationByHash}. */
  Optional<KeyedRows> outdateRows(Map<Long, Boolean> needsEvaluationByHash) {
    RoaringBitmap allOutdated = outdated.toBitmap();
    RoaringBitmap allReevaluated = reevaluated.toBitmap();
    for (KeyCandidates rows : keys) {
      for (int index = 0; index < rows.positions().length(); index++) {
        Boolean needsEvaluation = needsEvaluationByHash.get(rows.keyHashes().get(index));
        if (needsEvaluation != null) {
          allOutdated.add(rows.positions().get(index));
          if (needsEvaluation) {
            allReevaluated.add(rows.positions().get(index));
          }
        }
      }
    }
    return allOutdated.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new KeyedRows(keys, new PackedBitmap(allOutdated), new PackedBitmap(allReevaluated)));
  }
}
