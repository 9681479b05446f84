package io.tablelog.planner.task;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.planner.source.KeyCandidates;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A task's working state for one {@link FileChange}. */
final class ExaminedFile {
  final FileChange change;

  /** The read version's vector, unless the change states the lost rows. */
  private final DeletedPositions deleted;

  /** Live rows that the statement has not examined, or must evaluate again. */
  final RoaringBitmap appeared;

  /** Rows with an action that are no longer live in this file. */
  final RoaringBitmap vanished;

  /** The actions, which still include those of {@link #vanished} rows. */
  final RoaringBitmap changed;

  final RoaringBitmap matched;

  /** The source rows of the matches that this round adds. */
  final MatchedSources.Builder sources = new MatchedSources.Builder();

  final List<OutputSegment> segments;

  /** Rows whose source rows have changed. They keep their matches, and lose their actions. */
  final RoaringBitmap outdated;

  private final List<KeyCandidates> keys;

  /** Right for every row that has an action, or has appeared. */
  private final RoaringBitmap live;

  private ExaminedFile(
      FileChange change, DeletedPositions deletedBefore, DeletedPositions deletedAfter) {
    this.change = change;
    deleted = deletedAfter;
    PackedBitmap lostRows = change.lostRows();
    if (lostRows == null) {
      live = getLivePositions(change.after(), deletedAfter);
      appeared = RoaringBitmap.andNot(live, getLivePositions(change.before(), deletedBefore));
    } else {
      live = TableReader.getLivePositions(change.getFile(), lostRows.toBitmap());
      appeared = new RoaringBitmap();
    }
    changed = change.actions().changed().toBitmap();
    matched = change.actions().matched().toBitmap();
    segments = new ArrayList<>(change.actions().segments());
    vanished = RoaringBitmap.andNot(RoaringBitmap.or(changed, matched), live);
    KeyedRows keyedRows = change.actions().keyedRows();
    keys = new ArrayList<>(keyedRows.keys());
    outdated = keyedRows.outdated().toBitmap();
    changed.andNot(outdated);
    appeared.or(RoaringBitmap.and(keyedRows.reevaluated().toBitmap(), live));
  }

  /**
   * Returns the rows that lose matches which are not remembered. A row that is evaluated again
   * gains its matches a second time, so it also loses them.
   */
  RoaringBitmap findLostMatches() {
    RoaringBitmap lost =
        RoaringBitmap.and(
            RoaringBitmap.or(vanished, appeared), change.actions().matched().toBitmap());
    return lost.isEmpty()
        ? lost
        : RoaringBitmap.andNot(lost, change.actions().sources().getPositions());
  }

  void addKeys(KeyMatches matches) {
    if (!matched.contains(matches.toBitmap())) {
      keys.add(new KeyCandidates(matches.positions().trimmed(), matches.keyHashes().trimmed()));
    }
  }

  /** Reads the old and the new vectors of the {@code changes} that need them, with few requests. */
  static List<ExaminedFile> readVectors(TableReader reader, List<FileChange> changes) {
    List<DataFile> files =
        changes.stream()
            .filter(change -> change.lostRows() == null)
            .flatMap(change -> Stream.of(change.before(), change.after()))
            .filter(Objects::nonNull)
            .toList();
    Iterator<DeletedPositions> vectors =
        Transfers.awaitResult(reader.getVectorReader().readPositions(files, file -> List.of()))
            .iterator();
    List<ExaminedFile> examined = new ArrayList<>();
    for (FileChange change : changes) {
      boolean isRead = change.lostRows() == null;
      DeletedPositions before =
          isRead && change.before() != null ? vectors.next() : DeletedPositions.NONE;
      DeletedPositions after =
          isRead && change.after() != null ? vectors.next() : DeletedPositions.NONE;
      examined.add(new ExaminedFile(change, before, after));
    }
    return examined;
  }

  /** Returns what the file must lose, if the statement changes one of its live rows. */
  Optional<Removal> findRemoval() {
    RoaringBitmap positions = RoaringBitmap.and(changed, live);
    if (positions.isEmpty()) {
      return Optional.empty();
    }
    FileActions previous = change.actions();
    boolean keepsPositions =
        previous.storedPart() != null && positions.equals(previous.changed().toBitmap());
    return Optional.of(
        new Removal(
            change.getFile(),
            positions,
            deleted,
            keepsPositions ? previous.storedPart() : null,
            /* isContended= */ change.before() != null));
  }

  FileActions getLiveActions(DeletionVector.@Nullable Part storedPart) {
    change.actions().sources().findMatches(live, sources);
    return new FileActions(
        new PackedBitmap(RoaringBitmap.and(changed, live)),
        new PackedBitmap(RoaringBitmap.and(matched, live)),
        sources.build(),
        segments,
        keys.isEmpty() ? KeyedRows.NONE : KeyedRows.ofKeys(keys),
        storedPart);
  }

  private static RoaringBitmap getLivePositions(@Nullable DataFile file, DeletedPositions deleted) {
    return file == null
        ? new RoaringBitmap()
        : TableReader.getLivePositions(file, DeletionVectorReader.mergeParts(deleted));
  }
}
