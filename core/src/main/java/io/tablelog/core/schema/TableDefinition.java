package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table's schema, partitioning and properties. Immutable. */
public final class TableDefinition implements Serializable {
  private static final long serialVersionUID = 1;

  /** Fields that only foreign files have get ids from here on, which no schema reaches. */
  private static final int FIRST_UNDECLARED_FIELD_ID = 2_000_000_000;

  private final Schema schema;
  private final Partitioning partitioning;
  private final int lastFieldId;
  private final SortedMap<String, String> properties;
  private final List<RetiredName> retiredNames;
  private final @Nullable PrimaryKey primaryKey;

  TableDefinition(
      Schema schema,
      Partitioning partitioning,
      int lastFieldId,
      Map<String, String> properties,
      List<RetiredName> retiredNames,
      @Nullable PrimaryKey primaryKey) {
    this.schema = schema;
    this.partitioning = partitioning;
    this.lastFieldId = lastFieldId;
    this.properties = Collections.unmodifiableSortedMap(new TreeMap<>(properties));
    this.retiredNames = List.copyOf(retiredNames);
    this.primaryKey = primaryKey;
    properties.forEach((key, value) -> Utf8Text.checkEncodable("A property", key + "=" + value));
    checkArgument(
        lastFieldId >= schema.getFieldsById().lastKey(),
        "lastFieldId=%s is less than a field id",
        lastFieldId);
    partitioning.specs().forEach(spec -> spec.checkColumns(schema));
    if (primaryKey != null) {
      primaryKey.checkColumns(schema);
      checkArgument(
          TableProperties.allowsDeletionVectors(this),
          "A table with a primary key cannot have %s=false",
          TableProperties.DELETION_VECTORS);
    }
  }

  /** Creates the definition of an unpartitioned table. */
  public static TableDefinition createDefinition(Schema schema) {
    return createDefinition(schema, List.of());
  }

  /**
   * Each of {@code partitionTerms} is a column's name, or a transform such as {@code day(seen)} or
   * {@code bucket(16, id)}.
   */
  public static TableDefinition createDefinition(Schema schema, List<String> partitionTerms) {
    PortableNames.checkSchema(schema);
    Partitioning partitioning = Partitioning.of(PartitionSpec.parseTerms(schema, partitionTerms));
    return new TableDefinition(
        schema, partitioning, schema.getFieldsById().lastKey(), Map.of(), List.of(), null);
  }

  /** Creates a definition from the text that {@link Schema#parseText} accepts. */
  public static TableDefinition parseText(String schemaText, String... partitionTerms) {
    return createDefinition(Schema.parseText(schemaText), List.of(partitionTerms));
  }

  public Schema getSchema() {
    return schema;
  }

  /**
   * Returns the specification by which new files are partitioned. Existing ones may have another.
   */
  public PartitionSpec getPartitionSpec() {
    return partitioning.getCurrentSpec();
  }

  /** Returns this definition with {@code spec} as its current specification. */
  public TableDefinition withPartitionSpec(PartitionSpec spec) {
    return new TableDefinition(
        schema,
        partitioning.withCurrentSpec(spec),
        lastFieldId,
        properties,
        retiredNames,
        primaryKey);
  }

  public Partitioning getPartitioning() {
    return partitioning;
  }

  /**
   * Returns the ids of the columns whose values make up a new file's partition.
   *
   * @throws IllegalStateException if {@link #getPartitionSpec} has a transform
   */
  public List<Integer> getPartitionFieldIds() {
    checkState(
        !getPartitionSpec().hasTransforms(),
        "The table is partitioned by transforms; call Partition.computePartition for a file's partition");
    return getPartitionSpec().fields().stream().map(PartitionField::sourceId).toList();
  }

  public Optional<PrimaryKey> findPrimaryKey() {
    return Optional.ofNullable(primaryKey);
  }

  /** Returns the columns of the primary key, which are none if the table has no key. */
  public List<Field> getKeyFields() {
    return primaryKey == null ? List.of() : primaryKey.getFields(schema);
  }

  /** Like {@link #withPrimaryKey(List, String)}, with no sequence column. */
  public TableDefinition withPrimaryKey(List<String> columns) {
    return withPrimaryKey(columns, null);
  }

  /**
   * Returns the definition of a new table with a primary key. As in SQL, the key's columns become
   * not null. An existing table takes {@link SchemaChange#setPrimaryKey}.
   */
  public TableDefinition withPrimaryKey(List<String> columns, @Nullable String sequenceColumn) {
    PrimaryKey key = PrimaryKey.resolveNames(schema, columns, sequenceColumn);
    return replacePrimaryKey(
        key.applyNullability(schema, false), new PrimaryKey(key.fieldIds(), key.sequenceFieldId()));
  }

  /** Returns this definition with a {@link SequenceGroup}. It must have a primary key. */
  public TableDefinition withSequenceGroup(String sequenceColumn, List<String> columns) {
    if (primaryKey == null) {
      throw new IllegalArgumentException(
          "The sequence group '%s' needs a primary key".formatted(sequenceColumn));
    }
    return replacePrimaryKey(schema, primaryKey.withSequenceGroup(schema, sequenceColumn, columns));
  }

  /** Returns the names of each {@link SequenceGroup}'s columns, by that of its sequence column. */
  public Map<String, List<String>> describeSequenceGroups() {
    Map<String, List<String>> groups = new TreeMap<>();
    for (SequenceGroup group :
        primaryKey == null ? List.<SequenceGroup>of() : primaryKey.sequenceGroups()) {
      groups.put(
          schema.getField(group.sequenceFieldId()).name(),
          group.fieldIds().stream().map(fieldId -> schema.getField(fieldId).name()).toList());
    }
    return groups;
  }

  private TableDefinition dropPrimaryKey() {
    return primaryKey == null
        ? this
        : replacePrimaryKey(primaryKey.applyNullability(schema, true), null);
  }

  private TableDefinition replacePrimaryKey(Schema newSchema, @Nullable PrimaryKey key) {
    return new TableDefinition(newSchema, partitioning, lastFieldId, properties, retiredNames, key);
  }

  /** Returns the greatest field id ever assigned, including those of dropped fields. */
  public int getLastFieldId() {
    return lastFieldId;
  }

  /** Returns this definition with the ids up to {@code fieldId} in use. Internal to migration. */
  public TableDefinition withLastFieldId(int fieldId) {
    return new TableDefinition(
        schema, partitioning, Math.max(lastFieldId, fieldId), properties, retiredNames, primaryKey);
  }

  /**
   * Returns this definition with the only names under which files without field ids store each
   * field. Internal to migration.
   */
  public TableDefinition withPhysicalNames(Map<Integer, List<String>> namesByFieldId) {
    List<RetiredName> names = new ArrayList<>();
    for (int fieldId : schema.getFieldsById().keySet()) {
      int parentId = schema.getParentId(fieldId);
      for (String name : namesByFieldId.getOrDefault(fieldId, List.of())) {
        checkArgument(
            names.stream()
                .noneMatch(
                    other -> other.fieldId() != fieldId && other.matchesName(parentId, name)),
            "Two fields have the physical name '%s' (names ignore case)",
            name);
        names.add(new RetiredName(parentId, name, fieldId, /* isPhysical= */ true));
      }
    }
    return new TableDefinition(schema, partitioning, lastFieldId, properties, names, primaryKey);
  }

  /**
   * Returns this definition with a name mapping that has the exact spelling {@code name} under
   * {@code parentFieldId}. A name that denotes no field is retired, like that of a dropped field.
   * Internal to migration.
   */
  public TableDefinition withStoredName(int parentFieldId, String name) {
    int fieldId =
        findImportedFieldId(parentFieldId, name)
            .orElse(FIRST_UNDECLARED_FIELD_ID + retiredNames.size());
    Optional<Field> field = schema.findField(fieldId);
    RetiredName stored = new RetiredName(parentFieldId, name, fieldId, hasPhysicalNames());
    if (retiredNames.contains(stored)
        || (field.isPresent() && getImportedSpellings(fieldId).contains(name))) {
      return this;
    }
    List<RetiredName> names = new ArrayList<>(retiredNames);
    // A retired name hides the current one that differs only in case.
    if (field.isPresent() && !hasPhysicalNames() && !isRetired(names, parentFieldId, name)) {
      names.add(
          new RetiredName(parentFieldId, field.get().name(), fieldId, /* isPhysical= */ false));
    }
    names.add(stored);
    return new TableDefinition(schema, partitioning, lastFieldId, properties, names, primaryKey);
  }

  /**
   * Applies {@link #withStoredName} to the mapped names of {@code earlier}. Internal to migration.
   */
  public TableDefinition withStoredNamesOf(TableDefinition earlier) {
    TableDefinition result = this;
    Map<Integer, Integer> newIds = new HashMap<>();
    for (RetiredName retired : earlier.retiredNames) {
      int parentId = newIds.getOrDefault(retired.parentFieldId(), retired.parentFieldId());
      result = result.withStoredName(parentId, retired.name());
      newIds.put(
          retired.fieldId(), result.findImportedFieldId(parentId, retired.name()).orElseThrow());
    }
    return result;
  }

  /** Returns whether a name of this mapping denoted another field in {@code earlier}. */
  public boolean reassignsNamesOf(TableDefinition earlier) {
    return schema.getFieldsById().keySet().stream()
        .anyMatch(
            fieldId ->
                getImportedNames(fieldId).stream()
                    .flatMap(
                        name ->
                            earlier.findImportedFieldId(schema.getParentId(fieldId), name).stream())
                    .anyMatch(earlierId -> !earlierId.equals(fieldId)));
  }

  /**
   * Returns whether a file without field ids can give a field of this schema other values than
   * under {@code other}. Internal to migration.
   */
  public boolean mapsNamesUnlike(TableDefinition other) {
    return reassignsNamesOf(other)
        || other.listMappedNames().stream()
            .anyMatch(
                name ->
                    schema.findField(name.fieldId()).isPresent()
                        && !findImportedFieldId(name.parentFieldId(), name.name())
                            .equals(Optional.of(name.fieldId())));
  }

  /**
   * Returns whether a field of this schema has a stored name of another field of the schema of
   * {@code other}. Internal to migration.
   */
  public boolean takesNameOfFieldIn(TableDefinition other) {
    return other.listMappedNames().stream()
        .anyMatch(
            name ->
                findImportedFieldId(name.parentFieldId(), name.name())
                    .filter(id -> id != name.fieldId() && schema.findField(id).isPresent())
                    .isPresent());
  }

  /**
   * Returns this definition with the name mapping of {@code other}. Internal to migration.
   *
   * @param hasFixedNames whether a field never changes its stored name. An id with another name in
   *     {@code other} then denoted another field, and is not mapped.
   */
  public TableDefinition withNameMappingOf(TableDefinition other, boolean hasFixedNames) {
    List<RetiredName> names = new ArrayList<>();
    for (RetiredName name : other.listMappedNames()) {
      boolean isOtherField =
          hasFixedNames
              && !findImportedFieldId(name.parentFieldId(), name.name())
                  .equals(Optional.of(name.fieldId()));
      // An empty mapping would fall back to the current names.
      int fieldId = isOtherField ? FIRST_UNDECLARED_FIELD_ID + names.size() : name.fieldId();
      names.add(new RetiredName(name.parentFieldId(), name.name(), fieldId, name.isPhysical()));
    }
    return new TableDefinition(schema, partitioning, lastFieldId, properties, names, primaryKey);
  }

  /** Returns the name mapping of the schema's fields as physical names. */
  private List<RetiredName> listMappedNames() {
    List<RetiredName> names = new ArrayList<>();
    for (int fieldId : schema.getFieldsById().keySet()) {
      for (String name : getImportedNames(fieldId)) {
        names.add(
            new RetiredName(schema.getParentId(fieldId), name, fieldId, /* isPhysical= */ true));
      }
    }
    return names;
  }

  /** Returns whether the physical names lack the current name of a field. */
  public boolean hasUnmappedName() {
    return hasPhysicalNames()
        && !schema.getFieldsById().values().stream()
            .allMatch(
                field ->
                    getImportedNames(field.id()).stream().anyMatch(field.name()::equalsIgnoreCase));
  }

  /** Returns a definition for reading files that have the table's own names. Internal to import. */
  public TableDefinition withoutPhysicalNames() {
    List<RetiredName> names = retiredNames.stream().filter(name -> !name.isPhysical()).toList();
    return new TableDefinition(schema, partitioning, lastFieldId, properties, names, primaryKey);
  }

  /** Physical names precede all others. */
  private boolean hasPhysicalNames() {
    return !retiredNames.isEmpty() && retiredNames.get(0).isPhysical();
  }

  List<RetiredName> getRetiredNames() {
    return retiredNames;
  }

  public SortedMap<String, String> getProperties() {
    return properties;
  }

  /** Returns this definition with {@code addedProperties} set. */
  public TableDefinition withProperties(Map<String, String> addedProperties) {
    addedProperties.forEach((key, value) -> TableProperties.validateProperty(key, value, schema));
    return withStoredProperties(addedProperties);
  }

  /**
   * Like {@link #withProperties}, but checks nothing, for values that a table has already stored.
   */
  public TableDefinition withStoredProperties(Map<String, String> storedProperties) {
    SortedMap<String, String> merged = new TreeMap<>(properties);
    merged.putAll(storedProperties);
    return new TableDefinition(schema, partitioning, lastFieldId, merged, retiredNames, primaryKey);
  }

  /**
   * Returns the id of the field that a column called {@code name} holds in a file without field
   * ids: the first field that ever had this name under {@code parentFieldId} ({@link
   * Schema#ROOT_ID} for a column). The field may have been dropped. Later changes never alter an
   * answer that is present. A table with {@linkplain #withPhysicalNames physical names} uses only
   * those.
   */
  public Optional<Integer> findImportedFieldId(int parentFieldId, String name) {
    return hasPhysicalNames()
        ? retiredNames.stream()
            .filter(retired -> retired.isPhysical() && retired.matchesName(parentFieldId, name))
            .map(RetiredName::fieldId)
            .findFirst()
        : findFirstFieldId(parentFieldId, name);
  }

  /** Returns the id of the first field that had {@code name} in the table's own schema. */
  public Optional<Integer> findFirstFieldId(int parentFieldId, String name) {
    List<Field> siblings =
        parentFieldId == Schema.ROOT_ID
            ? schema.getFields()
            : schema.findField(parentFieldId).map(f -> f.type().getChildren()).orElse(List.of());
    return retiredNames.stream()
        .filter(retired -> !retired.isPhysical() && retired.matchesName(parentFieldId, name))
        .map(RetiredName::fieldId)
        .findFirst()
        .or(() -> Field.findByName(siblings, name).map(Field::id));
  }

  /** Returns the names that {@link #findImportedFieldId} maps to a field: its name mapping. */
  public List<String> getImportedNames(int fieldId) {
    if (hasPhysicalNames()) {
      return retiredNames.stream()
          .filter(retired -> retired.isPhysical() && retired.fieldId() == fieldId)
          .map(RetiredName::name)
          .toList();
    }
    List<String> names = new ArrayList<>();
    retiredNames.stream().filter(r -> r.fieldId() == fieldId).forEach(r -> names.add(r.name()));
    String name = schema.getField(fieldId).name();
    if (!isRetired(retiredNames, schema.getParentId(fieldId), name)) {
      names.add(name);
    }
    return names;
  }

  /**
   * Returns {@link #getImportedNames} as they are, and for a top-level column also in lower and
   * upper case. Readers that compare names exactly find a field only under these spellings.
   */
  public List<String> getImportedSpellings(int fieldId) {
    return getImportedNames(fieldId).stream()
        .flatMap(name -> listSpellings(schema.getParentId(fieldId), name).stream())
        .distinct()
        .toList();
  }

  /** Returns the spellings of one name, as {@link #getImportedSpellings} describes them. */
  public static List<String> listSpellings(int parentFieldId, String name) {
    // Iceberg indexes every combination of spellings along a path.
    return parentFieldId != Schema.ROOT_ID
        ? List.of(name)
        : Stream.of(name, Ascii.toLowerCase(name), Ascii.toUpperCase(name)).distinct().toList();
  }

  /**
   * Applies {@code changes} in order.
   *
   * @throws IllegalArgumentException if a change is not legal
   */
  public TableDefinition applyChanges(SchemaChange... changes) {
    TableDefinition result = this;
    for (SchemaChange change : changes) {
      result = result.applyChange(change);
    }
    PortableNames.checkChange(schema, result.schema);
    return result;
  }

  private TableDefinition applyChange(SchemaChange change) {
    if (change instanceof SchemaChange.SetProperty property) {
      if (property.value() != null) {
        return withProperties(Map.of(property.key(), property.value()));
      }
      SortedMap<String, String> updated = new TreeMap<>(properties);
      updated.remove(property.key());
      return new TableDefinition(
          schema, partitioning, lastFieldId, updated, retiredNames, primaryKey);
    }
    if (change instanceof SchemaChange.SetPartitioning next) {
      return withPartitionSpec(PartitionSpec.parseTerms(schema, next.terms()));
    }
    if (change instanceof SchemaChange.SetPrimaryKey key) {
      Schema unkeyed = dropPrimaryKey().schema;
      PrimaryKey resolved = PrimaryKey.resolveNames(unkeyed, key.columns(), key.sequenceColumn());
      return replacePrimaryKey(
          resolved.applyNullability(unkeyed, false),
          primaryKey == null ? resolved : resolved.withSequenceGroups(primaryKey.sequenceGroups()));
    }
    if (change instanceof SchemaChange.SetSequenceGroup group) {
      return withSequenceGroup(group.sequenceColumn(), group.columns());
    }
    if (change instanceof SchemaChange.DropPrimaryKey) {
      return dropPrimaryKey();
    }
    int[] lastId = {lastFieldId};
    Schema newSchema = SchemaEditor.applyChange(schema, change, () -> ++lastId[0]);
    List<RetiredName> names = new ArrayList<>(retiredNames);
    for (Field field : schema.getFieldsById().values()) {
      int parentId = schema.getParentId(field.id());
      boolean keepsName =
          newSchema.findField(field.id()).filter(f -> f.name().equals(field.name())).isPresent();
      if (!keepsName && !isRetired(names, parentId, field.name())) {
        names.add(new RetiredName(parentId, field.name(), field.id(), /* isPhysical= */ false));
      }
    }
    TableDefinition result =
        new TableDefinition(
            newSchema,
            partitioning,
            lastId[0],
            TableProperties.updateColumnNames(this, newSchema),
            names,
            primaryKey == null ? null : primaryKey.omitDroppedColumns(newSchema));
    result.checkEvolutionFrom(this);
    return result;
  }

  private static boolean isRetired(List<RetiredName> names, int parentId, String name) {
    return names.stream()
        .anyMatch(retired -> !retired.isPhysical() && retired.matchesName(parentId, name));
  }

  /**
   * Checks that every file that is valid under {@code previous} is readable under this definition.
   *
   * @throws IllegalArgumentException if no sequence of changes leads from {@code previous} to this
   */
  public void checkEvolutionFrom(TableDefinition previous) {
    checkEvolutionFrom(previous, /* followsSource= */ false);
  }

  /**
   * Like the other form.
   *
   * @param followsSource whether the source of a migration assigns the field ids and physical names
   */
  public void checkEvolutionFrom(TableDefinition previous, boolean followsSource) {
    checkArgument(
        Collections.indexOfSubList(partitioning.specs(), previous.partitioning.specs()) == 0,
        "The partitioning cannot change without keeping its earlier specifications");
    checkArgument(lastFieldId >= previous.lastFieldId, "lastFieldId cannot decrease");
    checkArgument(
        followsSource || Collections.indexOfSubList(retiredNames, previous.retiredNames) == 0,
        "The record of renamed and dropped fields cannot shrink");
    for (Field field : schema.getFieldsById().values()) {
      int parentId = schema.getParentId(field.id());
      if (followsSource
          ? previous.schema.findField(field.id()).isEmpty()
          : field.id() > previous.lastFieldId) {
        checkArgument(
            followsSource || field.nullable() || parentId > previous.lastFieldId,
            "New field '%s' must be nullable",
            field.name());
      } else {
        checkArgument(
            previous.schema.findField(field.id()).isPresent()
                && previous.schema.getParentId(field.id()) == parentId,
            "Field '%s' reuses id=%s",
            field.name(),
            field.id());
        checkFieldEvolution(previous.schema.getField(field.id()), field);
      }
    }
  }

  private void checkFieldEvolution(Field previous, Field next) {
    checkArgument(
        next.nullable()
            || !previous.nullable()
            || (primaryKey != null && primaryKey.promotedFieldIds().contains(next.id())),
        "Field '%s' cannot become not null",
        next.name());
    Type from = previous.type();
    Type to = next.type();
    boolean legal;
    if (from instanceof StructType) {
      legal = to instanceof StructType;
    } else if (from.isNested()) {
      legal = from.getClass() == to.getClass() && getChildIds(from).equals(getChildIds(to));
    } else {
      legal = from.equals(to) || from.canWidenTo(to);
    }
    checkArgument(
        legal,
        "Cannot change field '%s' from %s to %s; the supported changes are int to bigint, float to"
            + " double, and a greater decimal precision",
        next.name(),
        from,
        to);
  }

  private static List<Integer> getChildIds(Type type) {
    return type.getChildren().stream().map(Field::id).toList();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableDefinition definition
        && schema.equals(definition.schema)
        && partitioning.equals(definition.partitioning)
        && lastFieldId == definition.lastFieldId
        && properties.equals(definition.properties)
        && retiredNames.equals(definition.retiredNames)
        && Objects.equals(primaryKey, definition.primaryKey);
  }

  @Override
  public int hashCode() {
    return schema.hashCode();
  }

  @Override
  public String toString() {
    List<String> names = getPartitionSpec().formatTerms(schema);
    return "(" + schema + ")" + (names.isEmpty() ? "" : " partitioned by " + names);
  }
}
