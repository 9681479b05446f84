package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Serializable;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Every partition specification that a table has had. Files of all of them may be live, and may
 * still be added.
 *
 * @param specs distinct, in the order of their first use; an index is a specification's id
 * @param currentSpecId that of the specification which new writers use
 */
public record Partitioning(List<PartitionSpec> specs, int currentSpecId) implements Serializable {
  /** Bounds the work of a scan, which computes key ranges for each specification. */
  private static final int MAX_SPEC_COUNT = 100;

  public Partitioning {
    specs = List.copyOf(specs);
    checkArgument(
        specs.size() <= MAX_SPEC_COUNT,
        "A table can have at most %s different partition specifications",
        MAX_SPEC_COUNT);
    checkArgument(
        currentSpecId >= 0 && currentSpecId < specs.size(),
        "No partition specification has currentSpecId=%s",
        currentSpecId);
    checkArgument(
        specs.size() == 1 || Set.copyOf(specs).size() == specs.size(),
        "A partition specification is repeated");
  }

  static Partitioning of(PartitionSpec spec) {
    return new Partitioning(List.of(spec), 0);
  }

  public PartitionSpec getCurrentSpec() {
    return specs.get(currentSpecId);
  }

  /** Returns whether the table has had more than one specification. */
  public boolean hasEvolved() {
    return specs.size() > 1;
  }

  /** Returns whether the partition of some file may depend on the column {@code fieldId}. */
  public boolean isSourceInAnySpec(int fieldId) {
    return listFields().stream().anyMatch(field -> field.sourceId() == fieldId);
  }

  /** Returns the distinct fields of all specifications. A change only appends to this list. */
  public List<PartitionField> listFields() {
    return specs.stream().flatMap(spec -> spec.fields().stream()).distinct().toList();
  }

  /** Makes {@code spec} current. It keeps its id if the table has had it before. */
  Partitioning withCurrentSpec(PartitionSpec spec) {
    List<PartitionSpec> extended =
        Stream.concat(specs.stream(), Stream.of(spec)).distinct().toList();
    return new Partitioning(extended, extended.indexOf(spec));
  }
}
