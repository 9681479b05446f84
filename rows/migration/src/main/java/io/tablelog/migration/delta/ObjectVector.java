package io.tablelog.migration.delta;

import static java.util.Objects.requireNonNull;

import io.delta.kernel.data.ArrayValue;
import io.delta.kernel.data.ColumnVector;
import io.delta.kernel.data.MapValue;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.StructType;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shows the values of Tablelog's reader, whose structs are lists, as a column of Delta Kernel. */
record ObjectVector(DataType type, List<? extends @Nullable Object> values)
    implements ColumnVector {
  @Override
  public DataType getDataType() {
    return type;
  }

  @Override
  public int getSize() {
    return values.size();
  }

  @Override
  public boolean isNullAt(int index) {
    return values.get(index) == null;
  }

  @Override
  public boolean getBoolean(int index) {
    return Boolean.TRUE.equals(values.get(index));
  }

  @Override
  public int getInt(int index) {
    return (Integer) requireNonNull(values.get(index));
  }

  @Override
  public long getLong(int index) {
    return (Long) requireNonNull(values.get(index));
  }

  @Override
  public @Nullable String getString(int index) {
    return (String) values.get(index);
  }

  @Override
  public ColumnVector getChild(int ordinal) {
    List<@Nullable Object> members =
        new AbstractList<>() {
          @Override
          public int size() {
            return values.size();
          }

          @Override
          public @Nullable Object get(int index) {
            return values.get(index) instanceof List<?> struct ? struct.get(ordinal) : null;
          }
        };
    return new ObjectVector(((StructType) type).at(ordinal).getDataType(), members);
  }

  @Override
  public @Nullable ArrayValue getArray(int index) {
    if (!(values.get(index) instanceof List<?> elements)) {
      return null;
    }
    return new ArrayValue() {
      @Override
      public int getSize() {
        return elements.size();
      }

      @Override
      public ColumnVector getElements() {
        return new ObjectVector(((ArrayType) type).getElementType(), elements);
      }
    };
  }

  @Override
  public @Nullable MapValue getMap(int index) {
    if (!(values.get(index) instanceof Map<?, ?> entries)) {
      return null;
    }
    return new MapValue() {
      @Override
      public int getSize() {
        return entries.size();
      }

      @Override
      public ColumnVector getKeys() {
        return new ObjectVector(((MapType) type).getKeyType(), new ArrayList<>(entries.keySet()));
      }

      @Override
      public ColumnVector getValues() {
        return new ObjectVector(((MapType) type).getValueType(), new ArrayList<>(entries.values()));
      }
    };
  }

  @Override
  public void close() {}
}
