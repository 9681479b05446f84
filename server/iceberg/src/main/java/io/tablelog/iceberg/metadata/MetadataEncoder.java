package io.tablelog.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tablelog.core.format.ExportSnapshot;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.MisreadFile;
import io.tablelog.core.format.TableHeader;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/**
 * Encodes the table metadata of {@code history}. A snapshot's id and sequence number are its
 * version.
 *
 * @param header that of the newest snapshot, or a later one of the same incarnation
 */
public record MetadataEncoder(IcebergLayout layout, TableHeader header, SnapshotHistory history) {
  /** A write fails on this scheme before it uploads values that no cleanup would delete. */
  private static final Map<String, String> UNWRITABLE_LOCATIONS =
      Map.of(
          TableProperties.WRITE_DATA_LOCATION,
          "read-only-catalog://tablelog/data",
          TableProperties.WRITE_METADATA_LOCATION,
          "read-only-catalog://tablelog/metadata");

  /**
   * The location of a read-only table. It must stay empty, because Trino's remove_orphan_files
   * deletes every object in it that the metadata does not name, and ignores gc.enabled.
   */
  private static final String EMPTY_PREFIX = "empty/";

  private static final String ABSENT_LIST_KEY =
      EMPTY_PREFIX + "no-manifests--the-reader-declared-server-planning.avro";
  private static final String METADATA_SUFFIX = ".metadata.json";

  /**
   * Only pyiceberg reads this spelling. Iceberg's Java client refuses the standard one in format 2.
   */
  private static final String PYICEBERG_DEFAULT = "initial_default";

  /** Writes the metadata file of a table that refuses writes. */
  public LoadResponse writeReadOnlyTable(ExportFiles output) {
    return writeTable(
        describeTable(
            layout, header, deriveUuid(layout, header, ""), EMPTY_PREFIX, UNWRITABLE_LOCATIONS),
        json -> output.startWrite(METADATA_SUFFIX, json));
  }

  /**
   * Describes the version in {@code header} to a reader that plans on the server, and writes
   * nothing. Any other reader fails on the absent manifest list.
   */
  public static LoadResponse encodeWithoutManifests(IcebergLayout layout, TableHeader header) {
    ExportSnapshot snapshot =
        SnapshotHistory.describeVersion(header)
            .setManifestListKey(ABSENT_LIST_KEY)
            .putTotals(SnapshotSummary.TOTAL_DATA_FILES_PROP, header.getFileCount())
            .putTotals(
                SnapshotSummary.TOTAL_RECORDS_PROP,
                header.getRowCount() + header.getDeletedRowCount())
            .putTotals(SnapshotSummary.TOTAL_FILE_SIZE_PROP, header.getByteCount())
            .build();
    SnapshotHistory history =
        new SnapshotHistory(
            List.of(snapshot), Map.of(snapshot.getSchemaId(), layout.getSchemaJson()));
    UUID uuid = deriveUuid(layout, header, "");
    // No object has this key. A client adopts a response only if its location has changed.
    String key =
        "%s%s-%d-%d%s"
            .formatted(
                EMPTY_PREFIX,
                uuid,
                snapshot.getVersion(),
                snapshot.getTimestampMs(),
                METADATA_SUFFIX);
    return new MetadataEncoder(layout, header, history)
        .writeTable(
            describeTable(layout, header, uuid, EMPTY_PREFIX, UNWRITABLE_LOCATIONS), json -> key)
        .selectServerPlanning();
  }

  /** Writes the metadata file of a table whose new files would lie under {@code keyPrefix}. */
  public LoadResponse writeWritableTable(String keyPrefix, ExportFiles output) {
    return writeTable(
        describeTable(layout, header, deriveUuid(layout, header, keyPrefix), keyPrefix, Map.of()),
        json -> output.startWrite(METADATA_SUFFIX, json));
  }

  /** Encodes a response with the {@link WriteOnlyView}, and a request's own snapshots. */
  public static byte[] encodeWriteOnlyTable(
      IcebergLayout layout,
      TableHeader header,
      String directory,
      String uniqueId,
      List<JsonNode> appended) {
    ObjectNode metadata =
        describeTable(
            layout,
            header,
            deriveUuid(layout, header, ""),
            directory,
            Map.of(
                TableProperties.MANIFEST_MERGE_ENABLED,
                "false",
                // A key is decided once, and each driver of a Spark stream uses the same file
                // names.
                TableProperties.WRITE_DATA_LOCATION,
                layout.getLocation(directory + "/data/" + uniqueId),
                // Keeps partition values out of keys, and spreads the keys over S3's partitions.
                TableProperties.OBJECT_STORE_ENABLED,
                "true",
                TableProperties.WRITE_OBJECT_STORE_PARTITIONED_PATHS,
                "false",
                TableProperties.PARQUET_COMPRESSION,
                "zstd"));
    addSpecs(layout, metadata);
    WriteOnlyView.addSnapshots(metadata, layout, appended);
    // No object has this location. A client adopts a response only if the location has changed.
    String location =
        layout.getLocation(
            "%s/%d-%x.metadata.json"
                .formatted(directory, header.getDefinitionVersion(), appended.hashCode()));
    ObjectNode response = metadata.objectNode().put("metadata-location", location);
    response.set("metadata", metadata);
    return response.toString().getBytes(UTF_8);
  }

  /** {@code writeFile} returns the key of the metadata file. */
  private LoadResponse writeTable(ObjectNode metadata, Function<byte[], String> writeFile) {
    addReadProperties(metadata.withObjectProperty("properties"));
    addSnapshots(metadata);
    addSnapshotLog(metadata);
    addSpecs(layout, metadata);
    addUnpartitionedSpec(metadata);
    String key = writeFile.apply(metadata.toString().getBytes(UTF_8));
    if (header.getImportLocationsCount() > 0) {
      metadata.get("schemas").forEach(this::addZeroDefaults);
    }
    ObjectNode response = metadata.objectNode().put("metadata-location", layout.getLocation(key));
    response.set("metadata", metadata);
    return new LoadResponse(
        '"' + key + '"',
        response.toString().getBytes(UTF_8),
        MisreadFiles.applyProperty(history.getCurrent().getMisreadFile(), layout.getDefinition()),
        listDecimalFieldIds(),
        listReusedNameSchemaIds(),
        new ConcurrentHashMap<>());
  }

  private List<Integer> listReusedNameSchemaIds() {
    return history.schemas().entrySet().stream()
        .filter(schema -> schema.getKey() != history.getCurrent().getSchemaId())
        .filter(schema -> hasReusedName(SchemaParser.fromJson(schema.getValue())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A filter with case_sensitive=False also binds to a name in another letter case. */
  private boolean hasReusedName(Schema earlierSchema) {
    // Schema.caseInsensitiveFindField throws if two dotted paths differ only in letter case.
    Map<String, Integer> currentIds = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    layout.getSchema().idToName().forEach((fieldId, name) -> currentIds.put(name, fieldId));
    return earlierSchema.idToName().entrySet().stream()
        .anyMatch(
            name -> {
              Types.NestedField current = layout.getSchema().findField(name.getValue());
              int currentId =
                  current != null
                      ? current.fieldId()
                      : currentIds.getOrDefault(name.getValue(), name.getKey());
              return currentId != name.getKey();
            });
  }

  /**
   * Omits the identity partition columns of all specs, which Polars prunes by partition values, and
   * those whose values an imported file may have only in its partition.
   */
  private List<Integer> listDecimalFieldIds() {
    List<Integer> importedIds =
        header.getImportLocationsCount() > 0 ? layout.listImportedPartitionIds() : List.of();
    return layout.getSchema().columns().stream()
        .filter(column -> column.type().typeId() == Type.TypeID.DECIMAL)
        .map(Types.NestedField::fieldId)
        .filter(fieldId -> !importedIds.contains(fieldId))
        .filter(
            fieldId ->
                !layout.getSpecs().stream()
                    .allMatch(spec -> spec.identitySourceIds().contains(fieldId)))
        .toList();
  }

  private void addReadProperties(ObjectNode properties) {
    if (history.snapshots().stream()
        .anyMatch(
            snapshot -> snapshot.getMisreadFile().getSeverity() != MisreadFile.Severity.NONE)) {
      layout.createForeignFileProperties().forEach(properties::put);
    }
    if (header.getSourcesList().stream()
        .anyMatch(source -> source.getFormat() == MigrationSource.Format.DELTA)) {
      layout.createInexactBoundProperties().forEach(properties::put);
    }
  }

  /** Clients take a table with another UUID for a replacement, so this derivation is fixed. */
  private static UUID deriveUuid(IcebergLayout layout, TableHeader header, String keyPrefix) {
    long incarnation =
        header.getOriginalIncarnation() == 0
            ? header.getIncarnation()
            : header.getOriginalIncarnation();
    return UUID.nameUUIDFromBytes(
        (layout.getLocation(keyPrefix) + "#" + incarnation).getBytes(UTF_8));
  }

  private static ObjectNode describeTable(
      IcebergLayout layout,
      TableHeader header,
      UUID uuid,
      String keyPrefix,
      Map<String, String> properties) {
    return parseObject(
        TableMetadataParser.toJson(
            TableMetadata.buildFromEmpty(layout.getFormat())
                .assignUUID(uuid.toString())
                .setLocation(layout.getLocation(keyPrefix))
                .setCurrentSchema(layout.getSchema(), layout.getDefinition().getLastFieldId())
                .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
                .setDefaultSortOrder(SortOrder.unsorted())
                .setProperties(layout.createProperties(header.getImportLocationsCount() > 0))
                .setProperties(properties)
                .discardChanges()
                .build()));
  }

  /**
   * Spark does not evaluate a filter that selects whole partitions in every spec of a table, but
   * Iceberg's "not equal" also selects a null partition. An unused spec makes Spark evaluate it.
   */
  private void addUnpartitionedSpec(ObjectNode metadata) {
    if (layout.getSpecs().stream().allMatch(PartitionSpec::isPartitioned)
        && layout
            .getDefinition()
            .getPartitionSpec()
            .listSourceColumns(layout.getDefinition().getSchema())
            .stream()
            .anyMatch(column -> layout.getSchema().findField(column.id()).isOptional())
        && !history.snapshots().stream().allMatch(ExportSnapshot::getExcludesNullPartitions)) {
      ((ArrayNode) metadata.get("partition-specs"))
          .addObject()
          .put("spec-id", layout.getSpecs().size())
          .putArray("fields");
    }
  }

  /** Iceberg's builder would assign other ids. */
  private static void addSpecs(IcebergLayout layout, ObjectNode metadata) {
    ArrayNode specs = metadata.putArray("partition-specs");
    layout.getSpecs().forEach(spec -> specs.add(parseObject(PartitionSpecParser.toJson(spec))));
    metadata.put("default-spec-id", layout.getCurrentSpec().specId());
    layout.getSpecs().stream()
        .flatMap(spec -> spec.fields().stream())
        .mapToInt(PartitionField::fieldId)
        .max()
        .ifPresent(id -> metadata.put("last-partition-id", id));
  }

  private void addSnapshots(ObjectNode metadata) {
    ExportSnapshot current = history.getCurrent();
    metadata
        .put("current-snapshot-id", current.getVersion())
        .put("last-sequence-number", current.getVersion())
        .put("current-schema-id", current.getSchemaId())
        .putObject("refs")
        .putObject(SnapshotRef.MAIN_BRANCH)
        .put("snapshot-id", current.getVersion())
        .put("type", "branch");
    if (layout.hasRowIds()) {
      metadata.put("next-row-id", current.getNextRowId());
    }
    ArrayNode schemas = metadata.putArray("schemas");
    history.schemas().forEach((id, json) -> schemas.add(parseObject(json).put("schema-id", id)));
    ArrayNode snapshots = metadata.putArray("snapshots");
    history.snapshots().forEach(snapshot -> describeSnapshot(snapshot, snapshots.addObject()));
  }

  /**
   * Each snapshot overwrites one that is not available. Its manifests do not show what it added, so
   * an incremental reader must not take it for an append.
   */
  private void describeSnapshot(ExportSnapshot snapshot, ObjectNode json) {
    ObjectNode summary =
        json.put("snapshot-id", snapshot.getVersion())
            .put("sequence-number", snapshot.getVersion())
            .put("parent-snapshot-id", 0)
            .put("timestamp-ms", snapshot.getTimestampMs())
            .put("schema-id", snapshot.getSchemaId())
            .put("manifest-list", layout.getLocation(snapshot.getManifestListKey()))
            .putObject("summary")
            .put("operation", DataOperations.OVERWRITE);
    snapshot.getTotalsMap().forEach((name, total) -> summary.put(name, total.toString()));
    if (layout.hasRowIds()) {
      // As an overwrite of the whole table, the snapshot covers every row id so far.
      json.put("first-row-id", 0).put("added-rows", snapshot.getNextRowId());
    }
  }

  /**
   * The log also names the first version of each gap, which has no snapshot. So travel to a time in
   * a gap fails, where it would otherwise return an older version. Iceberg requires sorted times.
   */
  private void addSnapshotLog(ObjectNode metadata) {
    ArrayNode log = metadata.putArray("snapshot-log");
    long timestampMs = 0;
    for (ExportSnapshot snapshot : history.snapshots()) {
      timestampMs = Math.max(timestampMs, snapshot.getTimestampMs());
      log.addObject().put("snapshot-id", snapshot.getVersion()).put("timestamp-ms", timestampMs);
      if (snapshot.hasSupersededTimestampMs()) {
        timestampMs = Math.max(timestampMs, snapshot.getSupersededTimestampMs());
        log.addObject()
            .put("snapshot-id", snapshot.getVersion() + 1)
            .put("timestamp-ms", timestampMs);
      }
    }
    metadata.put("last-updated-ms", timestampMs);
  }

  /**
   * For an imported partition value of 0, false or "", pyiceberg 0.11 returns the column's default.
   * So a partition column gets that value as its default, unless an imported file is null in it.
   */
  private void addZeroDefaults(JsonNode schema) {
    Set<Integer> fieldIds = new HashSet<>(layout.listImportedPartitionIds());
    history
        .snapshots()
        .forEach(snapshot -> fieldIds.removeAll(snapshot.getImportedNullFieldIdsList()));
    for (JsonNode node : schema.get("fields")) {
      ObjectNode field = (ObjectNode) node;
      if (fieldIds.contains(field.get("id").asInt())) {
        switch (field.get("type").asText()) {
          case "string", "binary" -> field.put(PYICEBERG_DEFAULT, "");
          case "boolean" -> field.put(PYICEBERG_DEFAULT, false);
          default -> field.put(PYICEBERG_DEFAULT, 0);
        }
      }
    }
  }

  private static ObjectNode parseObject(String json) {
    return JsonUtil.parse(json, node -> (ObjectNode) node);
  }
}
