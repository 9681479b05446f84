package io.tablelog.core.commit;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.DataChange;
import java.util.List;

/** Decoded files of one data change. */
record ChangedFiles(List<FileList> addedLists, List<FileList> removedLists) {
  static final ChangedFiles NONE = new ChangedFiles(List.of(), List.of());

  /** Returns the inline files of a verified {@code change}, without its staged parts. */
  static ChangedFiles decodeInline(DataChange change) {
    return new ChangedFiles(
        List.of(FileList.wrapTrusted(change.getAdded().getInlineFiles().toByteArray())),
        List.of(FileList.wrapTrusted(change.getRemoved().getInlineFiles().toByteArray())));
  }

  Iterable<DataFile> getAdded() {
    return Iterables.concat(addedLists);
  }

  Iterable<DataFile> getRemoved() {
    return Iterables.concat(removedLists);
  }

  Iterable<DataFile> getAll() {
    return Iterables.concat(getAdded(), getRemoved());
  }
}
