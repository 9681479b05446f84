package io.tablelog.iceberg.plan;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.iceberg.export.ReaderRules;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the column names of a plan request.
 *
 * @param requestedSchema the schema that the request refers to. A client that says "the current
 *     schema" means the one that it loaded, so a name must mean one field in both schemas.
 */
record ScanColumns(Schema snapshotSchema, Schema requestedSchema, boolean caseSensitive) {
  /** Returns the snapshot's field, or throws {@link IllegalArgumentException}. */
  Types.NestedField resolveName(String name) {
    Types.NestedField field = findField(snapshotSchema, name);
    checkArgument(field != null, "The snapshot has no column '%s'", name);
    Types.NestedField requested = findField(requestedSchema, name);
    checkArgument(
        requested != null && requested.fieldId() == field.fieldId(),
        "Column '%s' was renamed or dropped after the snapshot; load the table again, or set use-snapshot-schema",
        name);
    return field;
  }

  /** Throws unless a reader can compute each of the selected {@code names} from a plan. */
  void checkSelection(List<String> names) {
    for (String name : names) {
      if (!isMetadataColumn(name)) {
        var unused = resolveName(name);
      } else if (name.equals(MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.name())) {
        throw new UnsupportedPlanException(
            "A server plan has no sequence numbers, so %s would be null. To plan from manifests, set scan-planning-mode=client, and send the header %s: true if the catalog selects server planning"
                .formatted(name, ReaderRules.EXEMPTION_HEADER));
      }
    }
  }

  /** Omits Iceberg's metadata columns, whose values the reader computes. */
  Set<Integer> resolveIds(List<String> names) {
    return names.stream()
        .filter(name -> !isMetadataColumn(name))
        .map(name -> resolveName(name).fieldId())
        .collect(Collectors.toSet());
  }

  private boolean isMetadataColumn(String name) {
    return findField(snapshotSchema, name) == null
        && (MetadataColumns.isMetadataColumn(name)
            || name.startsWith(MetadataColumns.PARTITION_COLUMN_NAME + "."));
  }

  private Types.@Nullable NestedField findField(Schema schema, String name) {
    return caseSensitive ? schema.findField(name) : schema.caseInsensitiveFindField(name);
  }
}
