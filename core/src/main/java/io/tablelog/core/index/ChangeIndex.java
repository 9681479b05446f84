package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.Cacheable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The files that consecutive entries added and removed, by partition and version. The index is
 * built by the first search, so a table that nobody plans does not pay for it. Thread-safe.
 */
final class ChangeIndex implements Cacheable {
  /** Estimates of the heap that an entry, and one of its files, take besides their encodings. */
  private static final int BYTES_PER_CHANGE = 200;

  private static final int BYTES_PER_FILE = 110;

  /** An inline file, at {@code [offset, end)} of its entry's {@code list}. */
  record ChangedFile(long version, ByteString list, int offset, int end, boolean isRemoval) {
    FileList copyFile() {
      return FileList.wrapTrusted(list.substring(offset, end).toByteArray());
    }
  }

  private record StagedPart(long version, StoredPart part) {}

  /** Each list ascends by version. */
  private record Content(
      NavigableMap<byte[], List<ChangedFile>> filesByPartition, List<StagedPart> stagedParts) {}

  private final List<FileChange> changes;
  private final long byteCount;

  // Concurrent builds are harmless, because their results are equal.
  private volatile @Nullable Content content;

  /** Wraps {@code changes}, which ascend by version and are not empty. */
  ChangeIndex(List<FileChange> changes) {
    this.changes = changes;
    long total = 0;
    for (FileChange change : changes) {
      total += change.getInlineByteCount();
    }
    byteCount = total;
  }

  List<FileChange> getChanges() {
    return changes;
  }

  /** Returns the size of the inline files. */
  long getByteCount() {
    return byteCount;
  }

  long getLastVersion() {
    return changes.get(changes.size() - 1).version();
  }

  /** Returns the number of changes at or before {@code version}. */
  int countThrough(long version) {
    return IndexSearch.findFirst(
        0, changes.size(), index -> changes.get(index).version() > version);
  }

  boolean isBuilt() {
    return content != null;
  }

  /** Adds the inline files after {@code version} to {@code found}, in a list for each partition. */
  void collectFiles(long version, List<KeyRange> ranges, List<List<ChangedFile>> found) {
    for (KeyRange range : ranges) {
      for (List<ChangedFile> files :
          getContent().filesByPartition().subMap(range.start(), range.end()).values()) {
        int first =
            IndexSearch.findFirst(0, files.size(), index -> files.get(index).version() > version);
        if (first < files.size()) {
          found.add(files.subList(first, files.size()));
        }
      }
    }
  }

  /** Adds the staged parts after {@code version} that overlap {@code ranges} to {@code found}. */
  void collectParts(long version, List<KeyRange> ranges, List<StoredPart> found) {
    for (StagedPart staged : getContent().stagedParts()) {
      if (staged.version() > version
          && Iterables.any(ranges, staged.part().getRange()::overlapsRange)) {
        found.add(staged.part());
      }
    }
  }

  @Override
  public long getMemoryByteCount() {
    long total = 0;
    for (FileChange change : changes) {
      total +=
          BYTES_PER_CHANGE
              + estimateByteCount(change.added())
              + estimateByteCount(change.removed());
    }
    return total;
  }

  private static long estimateByteCount(FileSet files) {
    return files.getSerializedSize()
        + (files.getPartsCount() == 0 ? BYTES_PER_FILE * files.getFileCount() : 0);
  }

  private Content getContent() {
    Content built = content;
    if (built == null) {
      built = new Content(new TreeMap<>(Arrays::compareUnsigned), new ArrayList<>());
      for (FileChange change : changes) {
        indexFiles(built, change.version(), change.added(), false);
        indexFiles(built, change.version(), change.removed(), true);
      }
      content = built;
    }
    return built;
  }

  private static void indexFiles(Content content, long version, FileSet set, boolean isRemoval) {
    FileList files = FileList.wrapTrusted(set.getInlineFiles().toByteArray());
    for (int index = 0, offset = 0; index < files.size(); index++) {
      int end = files.subList(0, index + 1).getEncodedByteCount();
      content
          .filesByPartition()
          .computeIfAbsent(
              files.get(index).getPartition().toSortKeyPrefix(), key -> new ArrayList<>(2))
          .add(new ChangedFile(version, set.getInlineFiles(), offset, end, isRemoval));
      offset = end;
    }
    for (PartReference part : set.getPartsList()) {
      content.stagedParts().add(new StagedPart(version, new StoredPart(part, isRemoval)));
    }
  }
}
