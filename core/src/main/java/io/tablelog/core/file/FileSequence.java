package io.tablelog.core.file;

/** Immutable files with random access, in one of two forms. */
public sealed interface FileSequence permits FileList, PackedFiles {
  int size();

  DataFile get(int index);

  FileList subList(int fromIndex, int toIndex);

  /** Returns the size of the files as a {@link FileList}. */
  int getEncodedByteCount();

  /** Returns the heap memory that the files retain, unless they are a view of a larger list. */
  long getMemoryByteCount();
}
