package io.tablelog.client;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Inline file sets only, until the index package provides staging. */
@SuppressWarnings({"DoNotCallSuggester", "ObjectToString"})
final class FileSets {
  private FileSets() {}

  static FileSet createInline(FileList files) {
    throw new UnsupportedOperationException("" + files);
  }

  static CompletableFuture<FileSet> stage(List<DataFile> files, PartWriter writer) {
    throw new UnsupportedOperationException("" + files + writer);
  }

  static CompletableFuture<List<FileList>> load(
      FileSet files, PartStore parts, Function<PartReference, Boolean> filter) {
    throw new UnsupportedOperationException("" + files + parts + filter);
  }

  static boolean mayMatch(PartReference part, BoundPredicate predicate) {
    throw new UnsupportedOperationException("" + part + predicate);
  }
}
