package io.tablelog.core.index;

import java.util.List;

/** The file indexes in {@code [from, to)}. */
record Span(int from, int to) {
  static int countFiles(List<Span> spans) {
    int fileCount = 0;
    for (Span span : spans) {
      fileCount += span.to - span.from;
    }
    return fileCount;
  }
}
