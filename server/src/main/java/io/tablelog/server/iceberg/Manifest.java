package io.tablelog.server.iceberg;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.GenericManifestFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/**
 * An exported manifest. It has no snapshot id of its own, so any snapshot can list it. Immutable.
 *
 * @param locationHashes the sorted hashes of its files' locations: 8 bytes a file find the
 *     manifests that a removal may affect
 */
record Manifest(ManifestFile file, long[] locationHashes) {
  static Manifest write(Collection<DataFile> dataFiles, IcebergLayout layout, ExportFiles files) {
    return writeEntries(dataFiles.stream().map(layout::convertFile).toList(), layout, files);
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

  /** Returns a manifest without {@code locations}, which is this one if it lists none of them. */
  Manifest removeFiles(Set<String> locations, IcebergLayout layout, ExportFiles files) {
    ManifestFile readable = GenericManifestFile.copyOf(file).withSnapshotId(0L).build();
    List<org.apache.iceberg.DataFile> kept = new ArrayList<>();
    try (ManifestReader<org.apache.iceberg.DataFile> reader =
        ManifestFiles.read(readable, files, Map.of(layout.getSpec().specId(), layout.getSpec()))) {
      for (org.apache.iceberg.DataFile entry : reader) {
        if (!locations.contains(entry.location())) {
          kept.add(entry);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return kept.size() == getFileCount() ? this : writeEntries(kept, layout, files);
  }

  private static Manifest writeEntries(
      List<org.apache.iceberg.DataFile> entries, IcebergLayout layout, ExportFiles files) {
    InMemoryOutputFile output = new InMemoryOutputFile(files.allocateLocation(".avro"));
    ManifestWriter<org.apache.iceberg.DataFile> writer =
        ManifestFiles.write(SnapshotWriter.FORMAT_VERSION, layout.getSpec(), output, null);
    try (writer) {
      entries.forEach(writer::add);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    files.write(output.location(), output.toByteArray());
    return new Manifest(
        writer.toManifestFile(),
        hashLocations(entries.stream().map(entry -> entry.location()).toList()));
  }

  static long[] hashLocations(Collection<String> locations) {
    return locations.stream().mapToLong(Upload::hashKey).sorted().toArray();
  }
}
