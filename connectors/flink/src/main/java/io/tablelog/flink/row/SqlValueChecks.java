package io.tablelog.flink.row;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.table.data.ArrayData;
import org.apache.flink.table.data.MapData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.binary.BinaryStringData;
import org.apache.flink.table.types.logical.IntType;
import org.apache.flink.table.types.logical.LogicalType;
import org.jspecify.annotations.Nullable;

/** Refuses the internal values of Flink SQL that its conversions would change without an error. */
final class SqlValueChecks {
  private SqlValueChecks() {}

  /**
   * Throws {@link IllegalArgumentException} for an invalid string or equal map keys, at any depth.
   */
  static void checkValue(LogicalType type, @Nullable Object value) {
    if (value instanceof BinaryStringData text) {
      checkArgument(
          text.getBinarySection() == null || Utf8.isWellFormed(text.toBytes()),
          "a string is not valid UTF-8");
    } else if (value instanceof ArrayData array) {
      checkElements(type.getChildren().get(0), array);
    } else if (value instanceof MapData map) {
      // The only child of a multiset is the type of its keys.
      List<LogicalType> children = type.getChildren();
      checkElements(children.get(0), map.keyArray());
      checkElements(children.size() > 1 ? children.get(1) : new IntType(), map.valueArray());
      long keyCount = streamElements(children.get(0), map.keyArray()).distinct().count();
      checkArgument(keyCount == map.size(), "a map has two equal keys");
    } else if (value instanceof RowData row) {
      List<LogicalType> children = type.getChildren();
      for (int index = 0; index < children.size(); index++) {
        checkValue(
            children.get(index),
            RowData.createFieldGetter(children.get(index), index).getFieldOrNull(row));
      }
    }
  }

  private static void checkElements(LogicalType elementType, ArrayData array) {
    streamElements(elementType, array).forEach(element -> checkValue(elementType, element));
  }

  private static Stream<Object> streamElements(LogicalType elementType, ArrayData array) {
    ArrayData.ElementGetter getter = ArrayData.createElementGetter(elementType);
    return IntStream.range(0, array.size())
        .mapToObj(index -> getter.getElementOrNull(array, index));
  }
}
