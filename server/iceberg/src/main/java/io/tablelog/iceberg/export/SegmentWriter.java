package io.tablelog.iceberg.export;

import com.google.protobuf.ByteString;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileAttributes;
import io.tablelog.core.format.ExportManifest;
import io.tablelog.core.format.ExportSegment;
import io.tablelog.core.format.MisreadFile;
import io.tablelog.iceberg.metadata.ManifestEncoder;
import io.tablelog.iceberg.metadata.VectorConverter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.iceberg.DeleteFile;

/** Writes the two manifests of a group of files, and encodes them on {@code executor}. Blocks. */
record SegmentWriter(
    ManifestEncoder encoder,
    VectorConverter vectors,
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
    ExportSegment.Builder segment =
        previous.toBuilder().setFirstKey(ByteString.copyFrom(sortedFiles.get(0).getSortKey()));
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
    if (previous.getFileCount() > 0) {
      vectors.prefetchByteCounts(files, previous.getKey(), encoder.layout());
    }
    List<DeleteFile> deleteFiles = vectors.convertVectors(files, encoder.layout());
    return CompletableFuture.supplyAsync(
            () -> encoder.writeDeleteFiles(files, deleteFiles), executor)
        .join()
        .setDigest(digest)
        .build();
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
