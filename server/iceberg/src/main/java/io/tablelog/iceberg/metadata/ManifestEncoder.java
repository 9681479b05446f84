package io.tablelog.iceberg.metadata;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.ExportManifest;
import io.tablelog.core.state.ExportKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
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
  public ExportManifest.Builder writeDataFiles(List<DataFile> segmentFiles) {
    List<DataFile> sortedFiles = segmentFiles.stream().filter(ExportKeys::isExported).toList();
    ExportManifest.Builder totals =
        ExportManifest.newBuilder()
            .setRowCount(sortedFiles.stream().mapToLong(DataFile::getPhysicalRowCount).sum())
            .setByteCount(sortedFiles.stream().mapToLong(DataFile::getByteCount).sum())
            .addAllImportedNullFieldIds(layout.listImportedNullIds(sortedFiles));
    return writeManifest(
            new DataManifests(layout, getSpec(sortedFiles)).encodeManifest(sortedFiles, version),
            ManifestContent.DATA,
            sortedFiles,
            totals)
        .setFileCount(segmentFiles.size())
        .setOmittedFileCount(segmentFiles.size() - sortedFiles.size());
  }

  /** Writes the manifest of the {@code deleteFiles} of {@code sortedFiles}. It lacks its digest. */
  public ExportManifest.Builder writeDeleteFiles(
      List<DataFile> sortedFiles, List<DeleteFile> deleteFiles) {
    InMemoryOutputFile buffer = new InMemoryOutputFile("manifest" + SUFFIX);
    try (ManifestWriter<DeleteFile> writer =
        ManifestFiles.writeDeleteManifest(
            layout.getFormat(), getSpec(sortedFiles), buffer, version, WRITER_PROPERTIES)) {
      deleteFiles.forEach(file -> writer.existing(file, version, version, version));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    ExportManifest.Builder totals =
        ExportManifest.newBuilder()
            .setRowCount(deleteFiles.stream().mapToLong(DeleteFile::recordCount).sum())
            .setByteCount(deleteFiles.stream().mapToLong(DeleteFile::fileSizeInBytes).sum());
    return writeManifest(buffer.toByteArray(), ManifestContent.DELETES, sortedFiles, totals);
  }

  /**
   * All {@code files} of a manifest have one specification. The first one is valid in every layout.
   */
  private PartitionSpec getSpec(List<DataFile> files) {
    return files.isEmpty() ? layout.getSpecs().get(0) : layout.getSpec(files.get(0));
  }

  private ExportManifest.Builder writeManifest(
      byte[] bytes, ManifestContent content, List<DataFile> files, ExportManifest.Builder totals) {
    String key = output.startWrite(SUFFIX, bytes);
    boolean hasData = content == ManifestContent.DATA;
    ManifestLists.ListEntry entry =
        new ManifestLists.ListEntry(
            layout.getLocation(key),
            bytes.length,
            getSpec(files).specId(),
            content,
            version,
            hasData
                ? files.stream().mapToLong(DataManifests::getSequenceNumber).min().orElse(version)
                : version,
            files.size(),
            totals.getRowCount(),
            PartitionSummaries.summarizeFiles(files, getSpec(files), layout),
            hasData && layout.hasRowIds() && files.stream().allMatch(DataFile::hasLineage));
    return totals
        .setKey(key)
        .setFileCount(files.size())
        .setExcludesNullPartitions(
            requireNonNull(entry.partitions()).stream()
                .noneMatch(PartitionFieldSummary::containsNull))
        .setListEntry(ManifestLists.encodeEntry(entry));
  }
}
