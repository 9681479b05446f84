package io.tablelog.server.iceberg;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.Upload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.GenericManifestFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.OutputFile;

/**
 * An exported manifest. It has no snapshot id of its own, so any snapshot can list it. Immutable.
 *
 * @param locationHashes the sorted hashes of its data files' locations: 8 bytes a file find the
 *     manifests that a removal may affect
 * @param importedNullIds the partition columns in which one of its imported files is null
 */
record Manifest(ManifestFile file, long[] locationHashes, Set<Integer> importedNullIds) {
  /** Iceberg's default, level 9, takes most of an export's time and saves 4% of the bytes. */
  private static final Map<String, String> WRITER_PROPERTIES =
      Map.of(TableProperties.AVRO_COMPRESSION_LEVEL, "1");

  static Manifest writeDataFiles(
      Iterable<DataFile> entries, IcebergLayout layout, ExportFiles files) {
    return writeEntries(
        entries,
        output ->
            ManifestFiles.write(
                SnapshotWriter.FORMAT_VERSION, layout.getSpec(), output, null, WRITER_PROPERTIES),
        layout,
        files);
  }

  static Manifest writeDeleteFiles(
      Iterable<DeleteFile> entries, IcebergLayout layout, ExportFiles files) {
    return writeEntries(
        entries,
        output ->
            ManifestFiles.writeDeleteManifest(
                SnapshotWriter.FORMAT_VERSION, layout.getSpec(), output, null, WRITER_PROPERTIES),
        layout,
        files);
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

  /** Writes a copy of this manifest without the entries for the data files at {@code locations}. */
  Manifest removeFiles(Set<String> locations, IcebergLayout layout, ExportFiles files) {
    ManifestFile readable = GenericManifestFile.copyOf(file).withSnapshotId(0L).build();
    Map<Integer, PartitionSpec> specs = Map.of(layout.getSpec().specId(), layout.getSpec());
    return file.content() == ManifestContent.DATA
        ? copyEntries(
            ManifestFiles.read(readable, files, specs),
            locations,
            entries -> writeDataFiles(entries, layout, files))
        : copyEntries(
            ManifestFiles.readDeleteManifest(readable, files, specs),
            locations,
            entries -> writeDeleteFiles(entries, layout, files));
  }

  private static <F extends ContentFile<F>> Manifest copyEntries(
      ManifestReader<F> reader,
      Set<String> removedLocations,
      Function<Iterable<F>, Manifest> write) {
    try (reader) {
      return write.apply(
          Iterables.filter(reader, entry -> !removedLocations.contains(getDataLocation(entry))));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Holds one entry at a time: a list of them would survive collections and lengthen pauses. */
  private static <F extends ContentFile<F>> Manifest writeEntries(
      Iterable<F> entries,
      Function<OutputFile, ManifestWriter<F>> openWriter,
      IcebergLayout layout,
      ExportFiles files) {
    InMemoryOutputFile output = new InMemoryOutputFile(files.allocateLocation(".avro"));
    ManifestWriter<F> writer = openWriter.apply(output);
    LongStream.Builder hashes = LongStream.builder();
    Set<Integer> importedNullIds = new HashSet<>();
    try (writer) {
      for (F entry : entries) {
        writer.add(entry);
        if (entry instanceof DataFile dataFile) {
          layout.collectImportedNullIds(dataFile, importedNullIds);
        }
        hashes.add(Upload.hashKey(getDataLocation(entry)));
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

  private static String getDataLocation(ContentFile<?> entry) {
    return entry instanceof DeleteFile deletes ? deletes.referencedDataFile() : entry.location();
  }

  static long[] hashLocations(Collection<String> locations) {
    return locations.stream().mapToLong(Upload::hashKey).sorted().toArray();
  }
}
