package io.tablelog.parquet.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds the objects of one field from the levels and values of the leaves below it. */
sealed interface ValueAssembler {
  List<LeafReader> getLeaves();

  /** Returns the value at the leaves' current entries, and moves them past it. */
  @Nullable Object readValue() throws IOException;

  /** A struct member that was added after the file was written. */
  record Absent() implements ValueAssembler {
    @Override
    public List<LeafReader> getLeaves() {
      return List.of();
    }

    @Override
    public @Nullable Object readValue() {
      return null;
    }
  }

  /** A field with one leaf. */
  record Scalar(LeafReader leaf) implements ValueAssembler {
    @Override
    public List<LeafReader> getLeaves() {
      return List.of(leaf);
    }

    @Override
    public @Nullable Object readValue() throws IOException {
      return leaf.readObject();
    }
  }

  /** A struct, a list or a map. */
  final class Nested implements ValueAssembler {
    private final Type type;
    private final List<ValueAssembler> children;
    private final List<LeafReader> leaves;
    private final int definitionLevel;
    private final int repetitionLevel;

    /**
     * @param children for a struct, possibly followed by a stored member that is discarded
     * @param definitionLevel the level from which the field is not null
     * @param repetitionLevel the number of lists and maps that contain the field
     */
    Nested(Type type, List<ValueAssembler> children, int definitionLevel, int repetitionLevel) {
      this.type = type;
      this.children = children;
      this.leaves = children.stream().flatMap(child -> child.getLeaves().stream()).toList();
      this.definitionLevel = definitionLevel;
      this.repetitionLevel = repetitionLevel;
    }

    @Override
    public List<LeafReader> getLeaves() {
      return leaves;
    }

    @Override
    public @Nullable Object readValue() throws IOException {
      int level = leaves.get(0).getDefinitionLevel();
      if (level < definitionLevel) {
        skipEntries();
        return null;
      }
      if (type instanceof StructType struct) {
        return readStruct(struct.fields().size());
      }
      if (level == definitionLevel) {
        skipEntries();
        return type instanceof ListType ? List.of() : Map.of();
      }
      return type instanceof ListType ? readList() : readMap();
    }

    private List<@Nullable Object> readStruct(int memberCount) throws IOException {
      List<@Nullable Object> members = new ArrayList<>(children.size());
      for (ValueAssembler child : children) {
        members.add(child.readValue());
      }
      return members.size() == memberCount ? members : members.subList(0, memberCount);
    }

    private List<@Nullable Object> readList() throws IOException {
      List<@Nullable Object> elements = new ArrayList<>();
      do {
        elements.add(children.get(0).readValue());
      } while (leaves.get(0).getRepetitionLevel() > repetitionLevel);
      return elements;
    }

    private Map<Object, @Nullable Object> readMap() throws IOException {
      Map<Object, @Nullable Object> entries = new LinkedHashMap<>();
      do {
        Object key = children.get(0).readValue();
        checkArgument(
            key != null && !entries.containsKey(key), "a map has a null key, or two equal keys");
        entries.put(key, children.get(1).readValue());
      } while (leaves.get(0).getRepetitionLevel() > repetitionLevel);
      return entries;
    }

    private void skipEntries() throws IOException {
      for (LeafReader leaf : leaves) {
        leaf.skipEntry();
      }
    }
  }
}
