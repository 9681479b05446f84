package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted inputs and cancels each removal against an equal addition. Consecutive files of one
 * input come out as one slice, so the cost follows the interleaving, not the number of files.
 */
final class FileMerger {
  /** Non-empty slices whose concatenation is sorted. */
  record Input(List<FileList> slices, boolean isRemoval, int fileCount) {
    Input(List<FileList> slices, boolean isRemoval) {
      this(slices, isRemoval, slices.stream().mapToInt(FileList::size).sum());
    }

    static Input wrapList(FileList sorted, boolean isRemoval) {
      return new Input(sorted.isEmpty() ? List.of() : List.of(sorted), isRemoval, sorted.size());
    }

    long getEncodedByteCount() {
      long byteCount = 0;
      for (FileList slice : slices) {
        byteCount += slice.getEncodedByteCount();
      }
      return byteCount;
    }
  }

  /** Receives the merged files in order. */
  interface Output {
    /** Returns false to stop the merge. */
    boolean acceptFiles(FileList files, boolean isRemoval);
  }

  private FileMerger() {}

  /** Returns true if {@code output} accepted all files. */
  static boolean mergeInputs(List<Input> inputs, Output output) {
    // Only a cancellation needs the identities, and comparing whole encodings parses nothing.
    Comparator<DataFile> order =
        Iterables.any(inputs, input -> input.isRemoval() && input.fileCount() > 0)
            ? DataFile::compareTo
            : DataFile::compareEncodings;
    PriorityQueue<Cursor> cursors = new PriorityQueue<>();
    for (Input input : inputs) {
      if (!input.slices().isEmpty()) {
        cursors.add(new Cursor(input));
      }
    }
    while (!cursors.isEmpty()) {
      Cursor lowest = cursors.remove();
      int count =
          cursors.isEmpty()
              ? lowest.countRemaining()
              : lowest.countBelow(cursors.element().head, order);
      if (count == 0) {
        if (!mergeEqualFiles(lowest, cursors, output)) {
          return false;
        }
      } else if (output.acceptFiles(lowest.sliceFiles(count), lowest.isRemoval)) {
        advanceCursor(lowest, count, cursors);
      } else {
        return false;
      }
    }
    return true;
  }

  private static boolean mergeEqualFiles(
      Cursor first, PriorityQueue<Cursor> cursors, Output output) {
    DataFile file = first.head;
    FileList addition = FileList.EMPTY;
    FileList removal = FileList.EMPTY;
    int netCount = 0;
    for (Cursor cursor = first; cursor != null; cursor = pollIfEqual(cursors, file)) {
      if (cursor.isRemoval) {
        removal = cursor.sliceFiles(1);
        netCount--;
      } else {
        addition = cursor.sliceFiles(1);
        netCount++;
      }
      advanceCursor(cursor, 1, cursors);
    }
    // A removal may omit statistics, so it must not stand in for an addition.
    FileList slice = netCount < 0 ? removal : addition;
    // A merge of only some changes can add, or remove, a restored file several times.
    for (int copy = 0; copy < Math.abs(netCount); copy++) {
      if (!output.acceptFiles(slice, netCount < 0)) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable Cursor pollIfEqual(PriorityQueue<Cursor> cursors, DataFile file) {
    return !cursors.isEmpty() && cursors.element().head.compareTo(file) == 0
        ? cursors.remove()
        : null;
  }

  private static void advanceCursor(Cursor cursor, int count, PriorityQueue<Cursor> cursors) {
    if (cursor.skipFiles(count)) {
      cursors.add(cursor);
    }
  }

  /** A position in one input. */
  static final class Cursor implements Comparable<Cursor> {
    private final Iterator<FileList> slices;
    private final boolean isRemoval;
    private FileList slice;
    private int index;
    private DataFile head;

    Cursor(Input input) {
      slices = input.slices().iterator();
      isRemoval = input.isRemoval();
      slice = slices.next();
      head = slice.get(0);
    }

    DataFile getHead() {
      return head;
    }

    int countRemaining() {
      return slice.size() - index;
    }

    /** Returns how many files of the current slice are below {@code file}. */
    int countBelow(DataFile file, Comparator<DataFile> order) {
      return order.compare(head, file) >= 0
          ? 0
          : IndexSearch.findNext(
                  index + 1, slice.size(), i -> order.compare(slice.get(i), file) >= 0)
              - index;
    }

    FileList sliceFiles(int count) {
      return slice.subList(index, index + count);
    }

    /** Returns false at the end of the input. */
    boolean skipFiles(int count) {
      index += count;
      if (index == slice.size()) {
        if (!slices.hasNext()) {
          return false;
        }
        slice = slices.next();
        index = 0;
      }
      head = slice.get(index);
      return true;
    }

    /**
     * Moves to the first file that is not below {@code file}, or returns false if there is none.
     */
    boolean skipFilesBelow(DataFile file) {
      while (slice.get(slice.size() - 1).compareTo(file) < 0) {
        if (!skipFiles(countRemaining())) {
          return false;
        }
      }
      return skipFiles(countBelow(file, DataFile::compareTo));
    }

    @Override
    public int compareTo(Cursor other) {
      return head.compareEncodings(other.head);
    }
  }
}
