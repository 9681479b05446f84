package io.tablelog.iceberg.metadata;

import static org.apache.iceberg.SnapshotSummary.TOTAL_DATA_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_EQ_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_FILE_SIZE_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_POS_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_RECORDS_PROP;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Lists;
import io.tablelog.core.format.ExportManifest;
import io.tablelog.core.format.ExportSegment;
import io.tablelog.core.format.ExportSnapshot;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.state.ExportKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/**
 * The newest exported versions of a table. Immutable.
 *
 * @param snapshots by ascending version
 * @param schemas their schemas as Iceberg's JSON, by id
 */
public record SnapshotHistory(List<ExportSnapshot> snapshots, Map<Integer, String> schemas) {
  public static final SnapshotHistory EMPTY = new SnapshotHistory(List.of(), Map.of());

  /** Every load returns all snapshots, at about 450 bytes each. */
  public static final int MAX_SNAPSHOT_COUNT = 32;

  /**
   * A schema's id is a version that defined it, so all exports agree on what an id denotes. Ids are
   * 32-bit integers, and those from this limit on remain for the writers of a standalone export.
   */
  private static final int SCHEMA_ID_LIMIT = 2_000_000_000;

  /**
   * Writes the manifest list of {@code segments}, and describes them as a snapshot.
   *
   * @param refusesChangelogs whether to list a delete manifest even if it is empty. Iceberg then
   *     refuses a changelog, which would have no row, because no file is marked as added.
   */
  public static ExportSnapshot writeSnapshot(
      TableHeader header,
      IcebergLayout layout,
      List<ExportSegment> segments,
      boolean refusesChangelogs,
      ExportFiles output) {
    ExportSnapshot.Builder snapshot = describeVersion(header);
    List<ExportManifest> all = new ArrayList<>(ExportKeys.listManifests(segments));
    if (refusesChangelogs && segments.stream().noneMatch(ExportSegment::hasDeletes)) {
      ExportManifest empty =
          new ManifestEncoder(layout, header.getVersion(), output)
              .writeDeleteFiles(List.of(), List.of())
              .build();
      all.add(empty);
      snapshot.setEmptyManifestKey(empty.getKey());
    }
    List<ExportManifest> data = Lists.transform(segments, ExportSegment::getData);
    List<ExportManifest> deletes = Lists.transform(segments, ExportSegment::getDeletes);
    byte[] list = ManifestLists.encodeList(all, header.getVersion(), layout.getFormat());
    return snapshot
        .setManifestListKey(output.startWrite(".avro", list))
        .putTotals(
            TOTAL_DATA_FILES_PROP,
            sumValues(data, manifest -> manifest.getFileCount() - manifest.getOmittedFileCount()))
        .putTotals(TOTAL_RECORDS_PROP, sumValues(data, ExportManifest::getRowCount))
        .putTotals(TOTAL_DELETE_FILES_PROP, sumValues(deletes, ExportManifest::getFileCount))
        .putTotals(TOTAL_POS_DELETES_PROP, sumValues(deletes, ExportManifest::getRowCount))
        .putTotals(TOTAL_EQ_DELETES_PROP, 0)
        .putTotals(TOTAL_FILE_SIZE_PROP, sumValues(all, ExportManifest::getByteCount))
        .setExcludesNullPartitions(all.stream().allMatch(ExportManifest::getExcludesNullPartitions))
        .setMisreadFile(
            MisreadFiles.findMostSevere(data.stream().map(ExportManifest::getMisreadFile)))
        .addAllImportedNullFieldIds(
            all.stream()
                .flatMap(manifest -> manifest.getImportedNullFieldIdsList().stream())
                .distinct()
                .toList())
        .build();
  }

  static ExportSnapshot.Builder describeVersion(TableHeader header) {
    return ExportSnapshot.newBuilder()
        .setVersion(header.getVersion())
        .setTimestampMs(header.getVersionTimestampMs())
        .setNextRowId(header.getNextRowId())
        .setSchemaId((int) (header.getDefinitionVersion() % SCHEMA_ID_LIMIT));
  }

  /** Returns the newest snapshot, which must exist. */
  public ExportSnapshot getCurrent() {
    return snapshots.get(snapshots.size() - 1);
  }

  /** Returns whether versions were skipped just before the newest snapshot. */
  public boolean endsWithGap() {
    return snapshots.size() > 1 && snapshots.get(snapshots.size() - 2).hasSupersededTimestampMs();
  }

  /** Returns this history with a newer {@code snapshot}. */
  public SnapshotHistory addSnapshot(
      ExportSnapshot snapshot, IcebergLayout layout, LongUnaryOperator readTimestampMsOfVersion) {
    List<ExportSnapshot> next = new ArrayList<>(snapshots);
    if (!next.isEmpty() && getCurrent().getVersion() + 1 < snapshot.getVersion()) {
      long supersededMs = readTimestampMsOfVersion.applyAsLong(getCurrent().getVersion() + 1);
      next.set(
          next.size() - 1, getCurrent().toBuilder().setSupersededTimestampMs(supersededMs).build());
    }
    BiMap<Integer, String> nextSchemas = HashBiMap.create(schemas);

    int schemaId =
        nextSchemas
            .inverse()
            .computeIfAbsent(layout.getSchemaJson(), json -> snapshot.getSchemaId());
    next.add(snapshot.toBuilder().setSchemaId(schemaId).build());
    long oldestVersion = next.get(Math.max(0, next.size() - MAX_SNAPSHOT_COUNT)).getVersion();
    return new SnapshotHistory(next, nextSchemas).retainVersions(oldestVersion, Long.MAX_VALUE);
  }

  /** Returns the snapshots from {@code firstVersion} through {@code lastVersion}. */
  public SnapshotHistory retainVersions(long firstVersion, long lastVersion) {
    List<ExportSnapshot> retained =
        snapshots.stream()
            .filter(snapshot -> snapshot.getVersion() >= firstVersion)
            .filter(snapshot -> snapshot.getVersion() <= lastVersion)
            .toList();
    Map<Integer, String> usedSchemas = new TreeMap<>(schemas);
    usedSchemas.keySet().retainAll(Lists.transform(retained, ExportSnapshot::getSchemaId));
    return new SnapshotHistory(retained, usedSchemas);
  }

  /**
   * Returns the newest snapshots that readers can interpret by the partition columns of {@code
   * layout}. pyiceberg decodes the bounds of every listed snapshot by the current types, and
   * Iceberg matches a filter's names with the current partition names.
   */
  public SnapshotHistory retainPartitionTypes(IcebergLayout layout) {
    Map<Integer, Boolean> matchesBySchemaId = new HashMap<>();
    matchesBySchemaId.put(getCurrent().getSchemaId(), true);
    long oldestVersion = 0;
    for (ExportSnapshot snapshot : snapshots) {
      if (!matchesBySchemaId.computeIfAbsent(
          snapshot.getSchemaId(),
          id -> hasPartitionTypes(SchemaParser.fromJson(schemas.get(id)), layout))) {
        oldestVersion = snapshot.getVersion() + 1;
      }
    }
    return retainVersions(oldestVersion, Long.MAX_VALUE);
  }

  /** Returns the newest snapshots whose files need no stricter treatment than the current ones. */
  public SnapshotHistory retainReadableSnapshots() {
    int severity = getCurrent().getMisreadFile().getSeverityValue();
    long lastOmittedVersion =
        snapshots.stream()
            .filter(snapshot -> snapshot.getMisreadFile().getSeverityValue() > severity)
            .mapToLong(ExportSnapshot::getVersion)
            .max()
            .orElse(0);
    return retainVersions(lastOmittedVersion + 1, Long.MAX_VALUE);
  }

  private static boolean hasPartitionTypes(Schema schema, IcebergLayout layout) {
    return layout.getDefinition().getPartitioning().listFields().stream()
        .map(field -> layout.getDefinition().getSchema().getField(field.sourceId()))
        .allMatch(
            field ->
                schema.findType(field.id()) != null
                    && schema.findType(field.id()).typeId()
                        == layout.getSchema().findType(field.id()).typeId()
                    && schema.columns().stream()
                        .filter(column -> column.name().equalsIgnoreCase(field.name()))
                        .allMatch(column -> column.fieldId() == field.id()));
  }

  private static long sumValues(
      List<ExportManifest> manifests, ToLongFunction<ExportManifest> getValue) {
    return manifests.stream().mapToLong(getValue).sum();
  }
}
