package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Serializable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The ordered fields by which files are partitioned. Each file's partition names its own fields, so
 * a predicate on the source columns prunes it without the table's definition.
 */
public record PartitionSpec(List<PartitionField> fields) implements Serializable {
  public static final PartitionSpec UNPARTITIONED = new PartitionSpec(List.of());

  public PartitionSpec {
    fields = List.copyOf(fields);
  }

  /**
   * Resolves {@code terms}, each of which is a column's name or a transform such as {@code
   * day(seen)}, {@code bucket(16, id)} or {@code truncate(4, "post code")}.
   *
   * @throws IllegalArgumentException if a term is not valid for {@code schema}
   */
  public static PartitionSpec parseTerms(Schema schema, List<String> terms) {
    return new PartitionSpec(
        terms.stream()
            .map(
                term ->
                    schema.findField(term).isPresent() || !term.contains("(")
                        ? PartitionField.ofIdentity(schema.getField(term).id())
                        : new SchemaParser(term).parseCompleteTransform(schema))
            .toList());
  }

  /** Splits text such as {@code day(seen), bucket(16, id)} into terms. Blank text has none. */
  public static List<String> splitTerms(String text) {
    return SchemaParser.splitList(text);
  }

  public boolean isPartitioned() {
    return !fields.isEmpty();
  }

  /** Returns whether any field is not an identity. */
  public boolean hasTransforms() {
    return !fields.stream().allMatch(PartitionField::isIdentity);
  }

  /** Returns whether a partition holds the value of the column {@code fieldId} itself. */
  public boolean hasIdentityField(int fieldId) {
    for (PartitionField field : fields) {
      if (field.sourceId() == fieldId && field.isIdentity()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the columns for which {@link #hasIdentityField} holds. */
  public List<Field> listIdentityColumns(Schema schema) {
    return fields.stream()
        .filter(PartitionField::isIdentity)
        .map(field -> schema.getField(field.sourceId()))
        .toList();
  }

  /** Returns the distinct columns from which the partition values are computed. */
  public List<Field> listSourceColumns(Schema schema) {
    return fields.stream().map(field -> schema.getField(field.sourceId())).distinct().toList();
  }

  /** Returns the inverse of {@link #parseTerms}. */
  public List<String> formatTerms(Schema schema) {
    return fields.stream().map(field -> field.formatTerm(schema)).toList();
  }

  void checkColumns(Schema schema) {
    checkArgument(Set.copyOf(fields).size() == fields.size(), "A partition column is repeated");
    Set<Integer> temporalIds = new HashSet<>();
    for (PartitionField field : fields) {
      checkArgument(
          schema.findField(field.sourceId()).isPresent(),
          "Partition column id=%s is missing; a current or former partition column cannot be dropped",
          field.sourceId());
      Field source = schema.getField(field.sourceId());
      checkArgument(
          schema.getParentId(source.id()) == Schema.ROOT_ID,
          "Cannot partition by '%s': nested and floating-point fields are not supported",
          source);
      field.transform().checkSource(source);
      checkArgument(
          !field.transform().isTemporal() || temporalIds.add(source.id()),
          "Column '%s' can have only one of the partition transforms year, month, day and hour",
          source.name());
    }
  }

  @Override
  public String toString() {
    return fields.toString();
  }
}
