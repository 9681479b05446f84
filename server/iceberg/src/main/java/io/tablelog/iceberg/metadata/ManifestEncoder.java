package io.tablelog.iceberg.metadata;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.ExportManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/**
 * Writes the manifests of {@code version}. Their entries inherit nothing from a snapshot, so later
 * snapshots can list them. A data file's sequence number is the version that added it, and a delete
 * file's is that of its manifest, which is never lower. Thread-safe.
 */
public record ManifestEncoder(IcebergLayout layout, long version, ExportFiles output) {
  /** Iceberg's default, level 9, takes most of an export's time and saves 4% of the bytes. */
  static final int COMPRESSION_LEVEL = 1;

  private static final Map<String, String> WRITER_PROPERTIES =
      Map.of(TableProperties.AVRO_COMPRESSION_LEVEL, Integer.toString(COMPRESSION_LEVEL));
  private static final String SUFFIX = ".avro";

  /** Writes a data manifest. The result lacks its digest. */
  public ExportManifest.Builder writeDataFiles(List<DataFile> files) {
    InMemoryOutputFile buffer = new InMemoryOutputFile("manifest" + SUFFIX);
    ManifestWriter<org.apache.iceberg.DataFile> writer =
        ManifestFiles.write(
            layout.getFormat(), layout.getSpec(), buffer, version, WRITER_PROPERTIES);
    Function<DataFile, org.apache.iceberg.DataFile> converter = layout.createFileConverter();
    for (DataFile file : files) {
      long addedVersion = file.getAttributes().addedVersion().orElse(1);
      writer.existing(converter.apply(file), addedVersion, addedVersion, addedVersion);
    }
    boolean hasRowIds = layout.hasRowIds() && files.stream().allMatch(DataFile::hasLineage);
    return finishManifest(writer, buffer, hasRowIds)
        .setFileCount(files.size())
        .setRowCount(files.stream().mapToLong(DataFile::getPhysicalRowCount).sum())
        .setByteCount(files.stream().mapToLong(DataFile::getByteCount).sum())
        .addAllImportedNullFieldIds(layout.listImportedNullIds(files));
  }

  /** Writes a delete manifest. The result lacks its digest. */
  public ExportManifest.Builder writeDeleteFiles(List<DeleteFile> files) {
    InMemoryOutputFile buffer = new InMemoryOutputFile("manifest" + SUFFIX);
    ManifestWriter<DeleteFile> writer =
        ManifestFiles.writeDeleteManifest(
            layout.getFormat(), layout.getSpec(), buffer, version, WRITER_PROPERTIES);
    files.forEach(file -> writer.existing(file, version, version, version));
    return finishManifest(writer, buffer, false)
        .setFileCount(files.size())
        .setRowCount(files.stream().mapToLong(DeleteFile::recordCount).sum())
        .setByteCount(files.stream().mapToLong(DeleteFile::fileSizeInBytes).sum());
  }

  private ExportManifest.Builder finishManifest(
      ManifestWriter<?> writer, InMemoryOutputFile buffer, boolean hasRowIds) {
    try {
      writer.close();
      String key = output.startWrite(SUFFIX, buffer.toByteArray());
      return ExportManifest.newBuilder()
          .setKey(key)
          .setListEntry(
              ManifestLists.encodeEntry(
                  writer.toManifestFile(), layout.getLocation(key), version, hasRowIds));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
