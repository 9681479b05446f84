package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.PositionColumns;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.FileSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Converts between the two forms of an entry that adds deleted positions to files. The log stores
 * each such inline file once, in {@code added_positions}. Everywhere else it is a removed and an
 * added description, so no consumer of entries knows the stored form.
 */
public final class AddedPositions {
  /** Twice the limit of a record, which holds the decoded columns. */
  private static final int MAX_COLUMN_BYTE_COUNT = 4 << 20;

  private AddedPositions() {}

  /** Returns the stored form of {@code change}, which is {@code change} unless that is longer. */
  public static DataChange packChange(DataChange change) {
    if (change.getReplacedFileCount() == 0) {
      return change;
    }
    List<DataFile> removed = listInlineFiles(change.getRemoved());
    List<DataFile> added = listInlineFiles(change.getAdded());
    Set<DataFile> packedFiles = Collections.newSetFromMap(new IdentityHashMap<>());
    PositionColumns.Encoder encoder = new PositionColumns.Encoder();
    Deque<DataFile> removals = sortFiles(removed);
    Deque<DataFile> additions = sortFiles(added);
    while (!removals.isEmpty() && !additions.isEmpty()) {
      int comparison = removals.element().compareSortKeys(additions.element());
      if (comparison == 0 && encoder.tryAddFile(removals.element(), additions.element())) {
        packedFiles.add(removals.remove());
        packedFiles.add(additions.remove());
      } else {
        (comparison < 0 ? removals : additions).remove();
      }
    }
    if (packedFiles.isEmpty()) {
      return change;
    }
    removed.removeIf(packedFiles::contains);
    added.removeIf(packedFiles::contains);
    DataChange.Builder builder = change.toBuilder();
    builder.getRemovedBuilder().setInlineFiles(FileList.of(removed).toBytes());
    builder.getAddedBuilder().setInlineFiles(FileList.of(added).toBytes());
    DataChange packed =
        builder.addAllAddedPositions(BlockCodec.compressBlocks(encoder.finishColumns())).build();
    return packed.getSerializedSize() < change.getSerializedSize() ? packed : change;
  }

  /**
   * Undoes {@link #packChange}, apart from the order of the inline files.
   *
   * @throws IllegalArgumentException if {@code stored} is malformed
   */
  public static DataChange unpackChange(DataChange stored) {
    if (stored.getAddedPositionsCount() == 0) {
      return stored;
    }
    PositionColumns.Replacements files =
        PositionColumns.decodeColumns(
            BlockCodec.decompressBlocks(stored.getAddedPositionsList(), MAX_COLUMN_BYTE_COUNT));
    checkArgument(
        files.added().size() <= stored.getReplacedFileCount(),
        "%s files have added positions, but replacedFileCount=%s",
        files.added().size(),
        stored.getReplacedFileCount());
    DataChange.Builder change = stored.toBuilder().clearAddedPositions();
    appendFiles(files.removed(), change.getRemovedBuilder());
    appendFiles(files.added(), change.getAddedBuilder());
    return change.build();
  }

  private static void appendFiles(FileList files, FileSet.Builder set) {
    // A flat string, because the index takes a substring for each file.
    FileList others = FileList.wrapTrusted(set.getInlineFiles().toByteArray());
    set.setInlineFiles(FileList.concatLists(List.of(others, files)).toBytes());
  }

  private static List<DataFile> listInlineFiles(FileSet set) {
    return new ArrayList<>(FileList.wrapTrusted(set.getInlineFiles().toByteArray()));
  }

  private static Deque<DataFile> sortFiles(List<DataFile> files) {
    return new ArrayDeque<>(files.stream().sorted(DataFile::compareEncodings).toList());
  }
}
