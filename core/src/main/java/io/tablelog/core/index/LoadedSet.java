package io.tablelog.core.index;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.util.ArrayList;
import java.util.List;

/**
 * All files of a file set.
 *
 * @param parts the files of each staged part, in the order of the set's references
 * @param changedFiles the staged files that only one of this set and its earlier form has
 */
public record LoadedSet(
    FileList inlineFiles, List<List<FileList>> parts, List<DataFile> changedFiles) {
  public static final LoadedSet EMPTY = new LoadedSet(FileList.EMPTY, List.of(), List.of());

  /** Returns the files of each staged part, and last the inline files, even if there are none. */
  public List<List<FileList>> listGroups() {
    List<List<FileList>> groups = new ArrayList<>(parts);
    groups.add(List.of(inlineFiles));
    return groups;
  }

  /** Returns the staged and then the inline files, in non-empty lists. */
  public List<FileList> listFiles() {
    List<FileList> lists = new ArrayList<>();
    parts.forEach(lists::addAll);
    if (!inlineFiles.isEmpty()) {
      lists.add(inlineFiles);
    }
    return lists;
  }
}
