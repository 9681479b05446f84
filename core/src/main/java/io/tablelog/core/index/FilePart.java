package io.tablelog.core.index;

import com.google.common.collect.Lists;
import io.tablelog.core.file.StatisticsColumns;
import io.tablelog.core.format.ColumnSection;
import io.tablelog.core.part.Cacheable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A change to the multiset of live files. The index is the sum of such changes, so they can be
 * merged in any order and in any grouping.
 *
 * @param columnSections in the body of a columnar part, where the added files' statistics are
 */
record FilePart(SortedFiles added, SortedFiles removed, List<ColumnSection> columnSections)
    implements Cacheable {
  static final FilePart EMPTY = new FilePart(SortedFiles.EMPTY, SortedFiles.EMPTY);

  private static final int SECTION_MEMORY_BYTE_COUNT = 100;

  FilePart(SortedFiles added, SortedFiles removed) {
    this(added, removed, List.of());
  }

  /** Returns the sections of those of {@code fieldIds} that have one. */
  List<ColumnSection> findColumnSections(List<Integer> fieldIds) {
    List<Integer> storedFieldIds = Lists.transform(columnSections, ColumnSection::getFieldId);
    List<ColumnSection> sections = new ArrayList<>();
    for (int fieldId : fieldIds) {
      int index = Collections.binarySearch(storedFieldIds, fieldId);
      if (index >= 0) {
        sections.add(columnSections.get(index));
      }
    }
    return sections;
  }

  /** Returns a view whose added files have {@code statistics}. */
  FilePart withStatistics(StatisticsColumns statistics) {
    return new FilePart(added.withStatistics(statistics), removed);
  }

  /** Returns the same change in less memory, for the cache. */
  FilePart packFiles() {
    return new FilePart(added.packFiles(), removed.packFiles(), columnSections);
  }

  long computeDigest() {
    return added.computeDigest() - removed.computeDigest();
  }

  /** Returns the opposite change. */
  FilePart negateFiles() {
    return new FilePart(/* added= */ removed, /* removed= */ added);
  }

  /** Returns this change followed by {@code later}, none of whose files is lower. */
  FilePart concatFiles(FilePart later) {
    return new FilePart(added.concatFiles(later.added), removed.concatFiles(later.removed));
  }

  /** Returns the merge inputs for the files in {@code range}. */
  List<FileMerger.Input> sliceRange(KeyRange range) {
    return List.of(
        added.createInput(List.of(added.findSpan(range)), false),
        removed.createInput(List.of(removed.findSpan(range)), true));
  }

  int countFiles() {
    return added.getFileCount() + removed.getFileCount();
  }

  int getEncodedByteCount() {
    return added.getEncodedByteCount() + removed.getEncodedByteCount();
  }

  @Override
  public long getMemoryByteCount() {
    return added.getMemoryByteCount()
        + removed.getMemoryByteCount()
        + (long) SECTION_MEMORY_BYTE_COUNT * columnSections.size();
  }
}
