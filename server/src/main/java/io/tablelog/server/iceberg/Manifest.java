package io.tablelog.server.iceberg;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.iceberg.GenericManifestFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/**
 * An exported manifest. It has no snapshot id of its own, so any snapshot can list it. Immutable.
 *
 * @param locationHashes the sorted hashes of its files' locations: 8 bytes a file find the
 *     manifests that a removal may affect
 * @param importedNullIds the partition columns in which one of its imported files is null
 */
record Manifest(ManifestFile file, long[] locationHashes, Set<Integer> importedNullIds) {
  /** Iceberg's default, level 9, takes most of an export's time and saves 4% of the bytes. */
  private static final Map<String, String> WRITER_PROPERTIES =
      Map.of(TableProperties.AVRO_COMPRESSION_LEVEL, "1");

  static Manifest writeManifest(
      Collection<DataFile> dataFiles, IcebergLayout layout, ExportFiles files) {
    return writeEntries(
        Iterables.transform(dataFiles, layout.createFileConverter()::apply), layout, files);
  }

  int getFileCount() {
    return locationHashes.length;
  }

  /** Returns whether the manifest may list a location with one of the sorted {@code hashes}. */
  boolean mayContainAny(long[] hashes) {
    long[] probes = hashes.length < locationHashes.length ? hashes : locationHashes;
    long[] searched = hashes.length < locationHashes.length ? locationHashes : hashes;
    return Arrays.stream(probes).anyMatch(hash -> Arrays.binarySearch(searched, hash) >= 0);
  }

  /** Writes a copy of this manifest without {@code locations}. */
  Manifest removeFiles(Set<String> locations, IcebergLayout layout, ExportFiles files) {
    ManifestFile readable = GenericManifestFile.copyOf(file).withSnapshotId(0L).build();
    try (ManifestReader<org.apache.iceberg.DataFile> reader =
        ManifestFiles.read(readable, files, Map.of(layout.getSpec().specId(), layout.getSpec()))) {
      return writeEntries(
          Iterables.filter(reader, entry -> !locations.contains(entry.location())), layout, files);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Holds one entry at a time: a list of them would survive collections and lengthen pauses. */
  private static Manifest writeEntries(
      Iterable<org.apache.iceberg.DataFile> entries, IcebergLayout layout, ExportFiles files) {
    InMemoryOutputFile output = new InMemoryOutputFile(files.allocateLocation(".avro"));
    ManifestWriter<org.apache.iceberg.DataFile> writer =
        ManifestFiles.write(
            SnapshotWriter.FORMAT_VERSION, layout.getSpec(), output, null, WRITER_PROPERTIES);
    LongStream.Builder hashes = LongStream.builder();
    Set<Integer> importedNullIds = new HashSet<>();
    try (writer) {
      for (org.apache.iceberg.DataFile entry : entries) {
        writer.add(entry);
        layout.collectImportedNullIds(entry, importedNullIds);
        hashes.add(Upload.hashKey(entry.location()));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    Manifest manifest =
        new Manifest(writer.toManifestFile(), hashes.build().sorted().toArray(), importedNullIds);
    if (manifest.getFileCount() > 0) {
      files.writeFile(output.location(), output.toByteArray());
    }
    return manifest;
  }

  static long[] hashLocations(Collection<String> locations) {
    return locations.stream().mapToLong(Upload::hashKey).sorted().toArray();
  }
}
