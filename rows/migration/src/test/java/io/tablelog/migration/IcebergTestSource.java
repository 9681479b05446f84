package io.tablelog.migration;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.UpdatePartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** A table of Iceberg's JDBC catalog. Format 2 has position deletes, and format 3 has vectors. */
final class IcebergTestSource extends TestSource {
  final Table table;
  final JdbcCatalog catalog = new JdbcCatalog(properties -> new LocalFileIo(), null, true);
  private final Map<String, String> catalogProperties;
  private final int formatVersion;
  private int changeCount;

  record LocalFileIo() implements FileIO {
    @Override
    public InputFile newInputFile(String path) {
      return org.apache.iceberg.Files.localInput(path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
      return org.apache.iceberg.Files.localOutput(path);
    }

    @Override
    public void deleteFile(String path) {
      new File(path).delete();
    }

    @Override
    public Map<String, String> properties() {
      return Map.of();
    }
  }

  IcebergTestSource(Path root, int formatVersion) throws IOException {
    super(root);
    this.formatVersion = formatVersion;
    catalogProperties =
        Map.of(
            "type",
            "jdbc",
            "uri",
            "jdbc:sqlite:" + this.root + ".db?synchronous=OFF",
            "warehouse",
            this.root.toString());
    catalog.initialize("default", catalogProperties);
    Schema schema =
        new Schema(
            NestedField.optional(1, "id", Types.LongType.get()),
            NestedField.optional(2, "part", Types.IntegerType.get()));
    table =
        catalog.createTable(
            TableIdentifier.parse(getLocation()),
            schema,
            PartitionSpec.builderFor(schema).identity("part").build(),
            this.root.toString(),
            Map.of(
                "format-version",
                "" + formatVersion,
                "commit.manifest.min-count-to-merge",
                "5",
                "commit.retry.num-retries",
                "0"));
  }

  String getMetadataLocation() {
    return ((HasTableOperations) table).operations().current().metadataFileLocation();
  }

  @Override
  String getLocation() {
    return "analytics.events";
  }

  @Override
  MigrationOptions createOptions() {
    return new MigrationOptions().setEnvironment(Map.of()).setCatalogProperties(catalogProperties);
  }

  @Override
  void commitChange(List<ModelFile> added, List<ModelFile> removed, String queryId, long epoch) {
    if (!added.isEmpty() && !added.get(0).deleted().isEmpty()) {
      commitDeletes(added.get(0));
    } else if (removed.isEmpty()) {
      AppendFiles append = table.newAppend().appendFile(describeFile(added.get(0)));
      if (!queryId.isEmpty()) {
        append
            .set("spark.sql.streaming.queryId", queryId)
            .set("spark.sql.streaming.epochId", "" + epoch);
      }
      append.commit();
    } else {
      OverwriteFiles overwrite = table.newOverwrite();
      removed.forEach(file -> overwrite.deleteFile(findTask(file).file()));
      added.forEach(file -> overwrite.addFile(describeFile(file)));
      overwrite.commit();
    }
  }

  @Override
  Runnable prepareRollback() {
    List<ModelFile> target = files;
    long snapshotId = table.currentSnapshot().snapshotId();
    return () -> {
      table.manageSnapshots().setCurrentSnapshot(snapshotId).commit();
      files = target;
    };
  }

  @Override
  void expireHistory() {
    table.rewriteManifests().clusterBy(file -> 0).commit();
    table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).deleteWith(path -> {}).commit();
  }

  @Override
  void changeDefinition() {
    table
        .updateSchema()
        .addColumn("added" + ++changeCount, Types.StringType.get())
        .renameColumn(table.schema().findColumnName(1), "id" + changeCount)
        .commit();
    UpdatePartitionSpec update = table.updateSpec();
    table.spec().fields().forEach(field -> update.removeField(field.name()));
    update
        .addField(
            changeCount % 2 == 0
                ? Expressions.truncate("part", changeCount)
                : Expressions.bucket("part", changeCount + 1))
        .commit();
  }

  @Override
  public void close() {
    catalog.close();
  }

  DataFile describeFile(ModelFile file) {
    PartitionKey partition = new PartitionKey(table.spec(), table.schema());
    partition.partition(GenericRecord.create(table.schema()).copy("part", file.part()));
    Metrics metrics =
        new Metrics(
            (long) file.rowCount(),
            null,
            null,
            Map.of(1, 0L),
            null,
            Map.of(1, Conversions.toByteBuffer(Types.LongType.get(), file.firstId())),
            Map.of(
                1,
                Conversions.toByteBuffer(
                    Types.LongType.get(), file.firstId() + file.rowCount() - 1)));
    return DataFiles.builder(table.spec())
        .withPath("file:" + file.path())
        .withFileSizeInBytes(file.getByteCount())
        .withPartition(partition)
        .withMetrics(metrics)
        .build();
  }

  private FileScanTask findTask(ModelFile file) {
    try (var tasks = table.newScan().planFiles()) {
      return Iterables.find(
          Lists.newArrayList(tasks), task -> task.file().location().equals("file:" + file.path()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void commitDeletes(ModelFile file) {
    FileScanTask task = findTask(file);
    RowDelta delta = table.newRowDelta().validateFromSnapshot(table.currentSnapshot().snapshotId());
    if (formatVersion == 2) {
      Path path = root.resolve(UUID.randomUUID() + "-deletes.parquet");
      runSql(
          "COPY (SELECT '%s' AS file_path, unnest(%s)::BIGINT AS pos) TO '%s' (FIELD_IDS {file_path: 2147483546, pos: 2147483545})"
              .formatted(task.file().location(), Arrays.toString(file.deleted().toArray()), path));
      delta.addDeletes(
          FileMetadata.deleteFileBuilder(task.spec())
              .ofPositionDeletes()
              .withPath(path.toString())
              .withPartition(task.partition())
              .withReferencedDataFile(
                  file.deleted().last() % 2 == 0 ? task.file().location() : null)
              .withFileSizeInBytes(path.toFile().length())
              .withRecordCount(file.deleted().getCardinality())
              .build());
    } else {
      BaseDVFileWriter writer =
          new BaseDVFileWriter(
              OutputFileFactory.builderFor(table, 0, 0).format(FileFormat.PUFFIN).build(),
              path -> null);
      try (writer) {
        file.deleted().stream()
            .forEach(
                position ->
                    writer.delete(task.file().location(), position, task.spec(), task.partition()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      task.deletes().forEach(delta::removeDeletes);
      writer.result().deleteFiles().forEach(delta::addDeletes);
    }
    delta.commit();
  }
}
