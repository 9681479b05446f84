package io.tablelog.iceberg.export;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileAttributes;
import io.tablelog.core.format.DeleteObject;
import io.tablelog.core.format.ExportManifest;
import io.tablelog.core.format.ExportSegment;
import io.tablelog.core.format.MisreadFile;
import io.tablelog.iceberg.deletes.DeleteEntries;
import io.tablelog.iceberg.deletes.SharedDeleteWriter;
import io.tablelog.iceberg.deletes.StoredVector;
import io.tablelog.iceberg.deletes.VectorConverter;
import io.tablelog.iceberg.metadata.ManifestEncoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Writes the two manifests of a group of files, and encodes them on {@code executor}. Blocks. */
record SegmentWriter(
    ManifestEncoder encoder,
    ExportedTable table,
    Function<List<DataFile>, MisreadFile> findMisreadFile,
    Executor executor) {
  /** Returns whether {@code manifest} lists exactly {@code files}, whatever their vectors. */
  static boolean hasDataFiles(ExportManifest manifest, List<DataFile> files) {
    return manifest.getFileCount() == files.size()
        && manifest.getDigest() == computeDataDigest(files);
  }

  /**
   * Reuses each manifest of {@code previous} that is unchanged. The files need their statistics
   * only if the data manifest has changed.
   */
  ExportSegment writeSegment(List<DataFile> sortedFiles, ExportSegment previous) {
    if (sortedFiles.isEmpty()) {
      return ExportSegment.getDefaultInstance();
    }
    ExportSegment.Builder segment = previous.toBuilder();
    if (!hasDataFiles(previous.getData(), sortedFiles)) {
      segment.setData(
          CompletableFuture.supplyAsync(
                  () ->
                      encoder.writeDataFiles(sortedFiles).setDigest(computeDataDigest(sortedFiles)),
                  executor)
              .join()
              .setMisreadFile(findMisreadFile.apply(sortedFiles)));
    }
    List<DataFile> filesWithVectors = VectorConverter.listFilesWithVectors(sortedFiles);
    return filesWithVectors.isEmpty()
        ? segment.clearDeletes().build()
        : segment.setDeletes(writeDeletes(filesWithVectors, previous.getDeletes())).build();
  }

  private ExportManifest writeDeletes(List<DataFile> files, ExportManifest previous) {
    long digest = files.stream().mapToLong(DataFile::computeHash).sum();
    if (previous.getDigest() == digest) {
      return previous;
    }
    if (table.sharesDeleteObjects()) {
      SharedDeleteWriter.Result shared =
          table
              .resources()
              .sharedDeletes()
              .writeVectors(
                  files, previous.getDeleteObjectsList(), encoder.layout(), encoder.output());
      return writeManifest(files, shared.vectors())
          .setDigest(digest)
          .setByteCount(shared.objects().stream().mapToLong(DeleteObject::getByteCount).sum())
          .addAllDeleteObjects(shared.objects())
          .build();
    }
    VectorConverter vectors = table.resources().vectors();
    if (previous.getFileCount() > 0) {
      vectors.prefetchByteCounts(files, previous.getKey(), encoder.layout());
    }
    return writeManifest(
            files,
            vectors.convertVectors(files, encoder.layout(), encoder.output()::countOtherWrite))
        .setDigest(digest)
        .build();
  }

  private ExportManifest.Builder writeManifest(List<DataFile> files, List<StoredVector> vectors) {
    return CompletableFuture.supplyAsync(
            () ->
                encoder.writeDeleteFiles(
                    files, DeleteEntries.describeForManifest(files, vectors, encoder.layout())),
            executor)
        .join();
  }

  private static long computeDataDigest(List<DataFile> files) {
    return files.stream().map(SegmentWriter::removeVector).mapToLong(DataFile::computeHash).sum();
  }

  private static DataFile removeVector(DataFile file) {
    return file.findDeletionVector().isEmpty()
        ? file
        : file.withAttributes(FileAttributes.NONE.withLineageOf(file.getAttributes()));
  }
}
