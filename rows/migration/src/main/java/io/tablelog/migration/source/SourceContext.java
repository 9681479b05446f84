package io.tablelog.migration.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a run knows before it opens its source.
 *
 * @param previous the source as of the table's last step; null if there is no table
 * @param current the table's definition; null if there is no table
 * @param timeZone the zone of a timestamp partition value that has no offset; null refuses one
 * @param discardedFeatures those of {@link #DISCARDABLE_FEATURES} that the user gives up
 * @param ownCommentKeys the comments that the user has set; all others follow the source
 */
public record SourceContext(
    SourceStorage storage,
    @Nullable MigrationSource previous,
    @Nullable TableDefinition current,
    @Nullable ZoneId timeZone,
    Set<String> discardedFeatures,
    Set<String> ownCommentKeys,
    Map<String, String> tableProperties) {
  /** The features that a table cannot keep, and that do not affect the source's current rows. */
  public static final List<String> DISCARDABLE_FEATURES =
      List.of(
          "append-only",
          "constraints",
          "defaults",
          "generated-columns",
          "identity-columns",
          "refs");

  public static boolean isCommentKey(String key) {
    return key.equals("comment") || key.startsWith(TableProperties.COMMENT_PREFIX);
  }

  /** Refuses a source that uses {@code feature} in {@code usage}, unless the user discards it. */
  public void requireDiscarded(String feature, String usage) {
    checkArgument(
        discardedFeatures.contains(feature),
        "it has %s, which a Tablelog table does not keep; to migrate without that, give --discard %s",
        usage,
        feature);
  }

  /**
   * Returns a definition that also has the table's specifications and properties.
   *
   * @param specs the source's specifications; the last is the current one
   */
  public TableDefinition createDefinition(
      Schema schema, List<PartitionSpec> specs, Map<String, String> properties) {
    List<PartitionSpec> allSpecs =
        new ArrayList<>(current == null ? List.of() : current.getPartitioning().specs());
    allSpecs.addAll(specs);
    for (PartitionSpec spec : allSpecs) {
      checkArgument(
          spec.fields().stream().allMatch(field -> schema.findField(field.sourceId()).isPresent()),
          "it has dropped a former partition column since the last run; drop the table, and migrate again");
    }
    TableDefinition definition =
        TableDefinition.createDefinition(schema, allSpecs.get(0).formatTerms(schema));
    for (PartitionSpec spec : allSpecs) {
      definition = definition.withPartitionSpec(spec);
    }
    if (current != null) {
      definition = definition.withLastFieldId(current.getLastFieldId());
    }
    Map<String, String> stored =
        current == null
            ? Map.of()
            : Maps.filterKeys(
                TableProperties.updateColumnNames(current, schema),
                key -> !isCommentKey(key) || ownCommentKeys.contains(key));
    // An earlier release may have stored a value that is now refused, and no run can remove it.
    return definition
        .withProperties(properties)
        .withStoredProperties(stored)
        .withProperties(
            Maps.filterEntries(tableProperties, entry -> !stored.entrySet().contains(entry)));
  }
}
