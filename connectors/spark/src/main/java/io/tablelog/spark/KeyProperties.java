package io.tablelog.spark;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.connector.catalog.TableChange;
import scala.collection.immutable.Seq;

/**
 * Presents a table's primary key, sequence column and sequence groups as table properties, which
 * are not stored.
 */
final class KeyProperties {
  private static final String PRIMARY_KEY = "primary-key";
  private static final String SEQUENCE_COLUMN = "sequence-column";

  /** With the name of a sequence column appended, the key of the columns that it orders. */
  private static final String GROUP_PREFIX = "sequence-group.";

  /** Matches a comma outside backticks. */
  private static final Splitter NAME_SPLITTER =
      Splitter.onPattern(",(?=(?:[^`]*+`[^`]*+`)*+[^`]*+$)").trimResults();

  private KeyProperties() {}

  static boolean isKeyProperty(String name) {
    return name.equals(PRIMARY_KEY)
        || name.equals(SEQUENCE_COLUMN)
        || name.startsWith(GROUP_PREFIX);
  }

  static boolean changesKey(TableChange change) {
    return (change instanceof TableChange.SetProperty set && isKeyProperty(set.property()))
        || (change instanceof TableChange.RemoveProperty remove
            && isKeyProperty(remove.property()));
  }

  /** Returns a new map, which is empty for a table without a key. */
  static Map<String, String> describeKey(TableDefinition definition) {
    Map<String, String> properties = new HashMap<>();
    definition
        .findPrimaryKey()
        .ifPresent(
            key -> {
              properties.put(
                  PRIMARY_KEY,
                  definition.getKeyFields().stream()
                      .map(KeyProperties::quoteName)
                      .collect(joining(",")));
              key.findSequenceField(definition.getSchema())
                  .ifPresent(field -> properties.put(SEQUENCE_COLUMN, quoteName(field)));
            });
    definition
        .describeSequenceGroups()
        .forEach(
            (sequenceColumn, columns) ->
                properties.put(
                    GROUP_PREFIX + QuotingUtils.quoteIfNeeded(sequenceColumn),
                    columns.stream().map(QuotingUtils::quoteIfNeeded).collect(joining(","))));
    return properties;
  }

  /** Gives a new table the key that {@code properties} declare, if any. */
  static TableDefinition declareKey(TableDefinition definition, Map<String, String> properties) {
    return parseKey(properties)
        .map(key -> definition.withPrimaryKey(key.columns(), key.sequenceColumn()))
        .orElse(definition)
        .applyChanges(
            properties.entrySet().stream()
                .filter(property -> property.getKey().startsWith(GROUP_PREFIX))
                .map(property -> parseGroup(property.getKey(), property.getValue()))
                .toArray(SchemaChange[]::new));
  }

  /**
   * Converts those of {@code changes} that satisfy {@link #changesKey}. Removing the key removes
   * the sequence column and the groups too.
   */
  static List<SchemaChange> convertChanges(TableDefinition definition, TableChange... changes) {
    List<SchemaChange> result = new ArrayList<>();
    Map<String, String> properties = describeKey(definition);
    List<SchemaChange> groupChanges = new ArrayList<>();
    boolean replacesKey = false;
    for (TableChange change : changes) {
      if (change instanceof TableChange.SetProperty set
          && set.property().startsWith(GROUP_PREFIX)) {
        groupChanges.add(parseGroup(set.property(), set.value()));
      } else if (change instanceof TableChange.RemoveProperty remove
          && remove.property().startsWith(GROUP_PREFIX)) {
        result.add(parseGroup(remove.property(), ""));
      } else if (change instanceof TableChange.SetProperty set && changesKey(set)) {
        replacesKey = true;
        properties.put(set.property(), set.value());
      } else if (change instanceof TableChange.RemoveProperty remove && changesKey(remove)) {
        replacesKey = true;
        properties.remove(remove.property());
        properties.remove(SEQUENCE_COLUMN);
        // Another interface can store an ordinary property of this name.
        result.add(SchemaChange.removeProperty(remove.property()));
      }
    }
    if (replacesKey) {
      result.add(
          parseKey(properties)
              .map(SchemaChange.class::cast)
              .orElseGet(SchemaChange::dropPrimaryKey));
    }
    result.addAll(groupChanges);
    return result;
  }

  private static SchemaChange parseGroup(String property, String columns) {
    return SchemaChange.setSequenceGroup(
        parseName(property.substring(GROUP_PREFIX.length())),
        NAME_SPLITTER
            .omitEmptyStrings()
            .splitToStream(columns)
            .map(KeyProperties::parseName)
            .toList());
  }

  private static Optional<SchemaChange.SetPrimaryKey> parseKey(Map<String, String> properties) {
    String columns = properties.get(PRIMARY_KEY);
    String sequenceColumn = properties.get(SEQUENCE_COLUMN);
    if (columns == null) {
      checkArgument(
          sequenceColumn == null,
          "The table property %s requires %s",
          SEQUENCE_COLUMN,
          PRIMARY_KEY);
      return Optional.empty();
    }
    return Optional.of(
        new SchemaChange.SetPrimaryKey(
            NAME_SPLITTER.splitToStream(columns).map(KeyProperties::parseName).toList(),
            sequenceColumn == null ? null : parseName(sequenceColumn.strip())));
  }

  private static String parseName(String text) {
    Seq<String> parts = UnresolvedAttribute.parseAttributeName(text);
    checkArgument(
        parts.size() == 1, "A key or sequence column must be top-level, which '%s' is not", text);
    return parts.head();
  }

  private static String quoteName(Field field) {
    return QuotingUtils.quoteIfNeeded(field.name());
  }
}
