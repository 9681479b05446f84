package io.tablelog.core.index;

import io.tablelog.core.file.FileList;
import java.util.List;

/** A candidate format for a sorted part, on storage and in memory. */
interface PartEncoding {
  /** A part in the form from which plans are served. */
  interface LoadedPart {
    /** Returns the files in {@code [from, to)} in the form that the wire carries. */
    FileList readFiles(int from, int to);

    long getMemoryByteCount();
  }

  /** Returns the byte strings that a stored part consists of. */
  List<byte[]> encodePart(FileList files);

  LoadedPart decodePart(List<byte[]> chunks);
}
