package io.tablelog.iceberg.export;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MisreadFile;
import io.tablelog.iceberg.metadata.MisreadFiles;
import io.tablelog.parquet.format.ExactFileNames;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What the {@link MisreadFileSearch} of an earlier export found. A server that rewrites one of its
 * manifests may not have those files' results in its cache.
 *
 * @param newFiles at least the files that the segments of that export lack
 */
record EarlierSearch(MisreadFile result, Set<DataFile> newFiles) {
  /** Applies {@code search} to those of {@code files} for which {@code result} does not hold. */
  MisreadFile searchFiles(List<DataFile> files, Function<List<DataFile>, MisreadFile> search) {
    // Only a complete search shows whether the last misread file has been removed.
    if (MisreadFiles.isConfirmed(result)) {
      return search.apply(files);
    }
    MisreadFile found = search.apply(files.stream().filter(newFiles::contains).toList());
    return files.stream()
            .anyMatch(file -> !ExactFileNames.isExact(file) && !newFiles.contains(file))
        ? MisreadFiles.findMostSevere(Stream.of(found, result))
        : found;
  }
}
