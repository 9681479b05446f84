package io.tablelog.migration;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.importing.SourceDescriptions;
import io.tablelog.migration.delta.DeltaSource;
import io.tablelog.migration.iceberg.IcebergSource;
import io.tablelog.migration.source.SourceContext;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.migration.source.SourceTable;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.ObjectInfo;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Describes files from a source's metadata, for a repair. Internal to Tablelog's modules. */
public final class MetadataDescriptions implements SourceDescriptions {
  @Override
  public void visitFiles(
      FileStores stores,
      MigrationSource source,
      TableDefinition definition,
      Consumer<DataFile> visitor) {
    SourceContext context =
        new SourceContext(
            new SourceStorage(stores),
            source,
            definition,
            source.getTimeZone().isEmpty() ? null : ZoneId.of(source.getTimeZone()),
            Set.copyOf(SourceContext.DISCARDABLE_FEATURES),
            Set.of(),
            Map.of());
    openSource(context, source).visitFiles(file -> visitor.accept(file.file()));
  }

  private static SourceTable openSource(SourceContext context, MigrationSource source) {
    if (source.getFormat() == MigrationSource.Format.DELTA) {
      return new DeltaSource(context, source.getLocation());
    }
    if (!source.getIsInCatalog()) {
      return new IcebergSource(context, source.getLocation(), Map.of());
    }
    // A repair has no catalog. The log's hashes confirm whatever a metadata file describes.
    String directory = source.getRoot() + "/metadata";
    return context.storage().listDirectory(directory, "").stream()
        .filter(object -> object.key().matches(".*\\.metadata\\.json(\\.gz)?"))
        .sorted(
            Comparator.comparing(ObjectInfo::lastModified)
                .thenComparing(ObjectInfo::key)
                .reversed())
        .map(object -> new IcebergSource(context, directory + "/" + object.key(), Map.of()))
        .filter(table -> table.describeSource().getSnapshotId() == source.getSnapshotId())
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s has no metadata file with snapshotId=%d"
                        .formatted(directory, source.getSnapshotId())));
  }
}
