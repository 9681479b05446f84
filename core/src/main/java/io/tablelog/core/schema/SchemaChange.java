package io.tablelog.core.schema;

import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change to a {@link TableDefinition}. No change rewrites data files.
 *
 * <p>A {@code path} names a field from its column down, such as {@code [address, city]}. The
 * children of lists and maps are called "element", "key" and "value". The factory methods take the
 * path as text: {@code address.city}, with double quotes around names that contain punctuation.
 */
public sealed interface SchemaChange extends Serializable {
  static SchemaChange addColumn(String path, Type type) {
    return new AddColumn(parsePath(path), type);
  }

  static SchemaChange dropColumn(String path) {
    return new DropColumn(parsePath(path));
  }

  static SchemaChange renameColumn(String path, String newName) {
    return new RenameColumn(parsePath(path), newName);
  }

  static SchemaChange widenColumn(String path, Type type) {
    return new WidenColumn(parsePath(path), type);
  }

  static SchemaChange makeNullable(String path) {
    return new MakeNullable(parsePath(path));
  }

  /**
   * Partitions new files by {@code terms}, such as {@code day(seen), bucket(16, id)}, or not at all
   * if that is blank.
   */
  static SchemaChange setPartitioning(String terms) {
    return new SetPartitioning(PartitionSpec.splitTerms(terms));
  }

  static SchemaChange setProperty(String key, String value) {
    return new SetProperty(key, value);
  }

  static SchemaChange removeProperty(String key) {
    return new SetProperty(key, null);
  }

  /** Declares or replaces the primary key, with no sequence column. */
  static SchemaChange setPrimaryKey(List<String> columns) {
    return setPrimaryKey(columns, null);
  }

  static SchemaChange setPrimaryKey(List<String> columns, @Nullable String sequenceColumn) {
    return new SetPrimaryKey(List.copyOf(columns), sequenceColumn);
  }

  static SchemaChange dropPrimaryKey() {
    return new DropPrimaryKey();
  }

  /**
   * Lets {@code sequenceColumn} order the upserts of {@code columns}; see {@link SequenceGroup}.
   */
  static SchemaChange setSequenceGroup(String sequenceColumn, List<String> columns) {
    return new SetSequenceGroup(sequenceColumn, List.copyOf(columns));
  }

  static SchemaChange dropSequenceGroup(String sequenceColumn) {
    return new SetSequenceGroup(sequenceColumn, List.of());
  }

  /** Returns the unquoted names of a path in text form. */
  static List<String> parsePath(String path) {
    return List.copyOf(new SchemaParser(path).parseCompletePath());
  }

  /** Appends a nullable field with new ids. It is null in existing rows. */
  record AddColumn(List<String> path, Type type) implements SchemaChange {}

  /** Removes a field. A later field with the same name does not see its values. */
  record DropColumn(List<String> path) implements SchemaChange {}

  /** Changes a field's name and keeps its values. */
  record RenameColumn(List<String> path, String newName) implements SchemaChange {}

  /** Changes int to bigint, float to double, or a decimal to one with greater precision. */
  record WidenColumn(List<String> path, Type type) implements SchemaChange {}

  /** Removes a "not null" constraint. */
  record MakeNullable(List<String> path) implements SchemaChange {}

  /**
   * Sets the {@link PrimaryKey}, without a check for duplicates. A nullable column becomes not null
   * while it is in the key, which needs statistics that show no null in any file.
   */
  record SetPrimaryKey(List<String> columns, @Nullable String sequenceColumn)
      implements SchemaChange {}

  /** Declares or replaces the group of a sequence column, or removes it without {@code columns}. */
  record SetSequenceGroup(String sequenceColumn, List<String> columns) implements SchemaChange {}

  /** Removes any primary key, sequence column and sequence groups, and keeps their columns. */
  record DropPrimaryKey() implements SchemaChange {}

  /** Changes the partition specification of new files. Existing files keep theirs. */
  record SetPartitioning(List<String> terms) implements SchemaChange {}

  /** Sets a table property, or removes it if {@code value} is null. */
  record SetProperty(String key, @Nullable String value) implements SchemaChange {}
}
