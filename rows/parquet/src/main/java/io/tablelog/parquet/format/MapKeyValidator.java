package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.format.RowGroup;

/** Finds repeated keys in maps, of which engines keep the first, the last or both. */
final class MapKeyValidator {
  private final FileRanges file;
  private final List<LeafColumn> leaves;

  MapKeyValidator(ParquetFooter footer, FileRanges file) {
    this.file = file;
    this.leaves = LeafColumn.listLeaves(footer.getMetadata().getSchema());
  }

  /** Checks the maps whose key starts with {@code leaf}. */
  void checkKeys(LeafColumn leaf, RowGroup rowGroup) throws IOException {
    for (LeafColumn.MapKey key : leaf.enclosingKeys()) {
      List<LeafColumn> keyLeaves =
          leaves.stream().filter(other -> other.enclosingKeys().contains(key)).toList();
      if (keyLeaves.get(0).equals(leaf)) {
        try (Closer closer = Closer.create()) {
          List<KeyCursor> cursors = new ArrayList<>();
          for (LeafColumn keyLeaf : keyLeaves) {
            cursors.add(
                new KeyCursor(closer.register(new ColumnChunkReader(file, keyLeaf, rowGroup))));
          }
          checkEntries(key, cursors);
        }
      }
    }
  }

  private static void checkEntries(LeafColumn.MapKey key, List<KeyCursor> cursors) {
    KeyCursor first = cursors.get(0);
    Set<List<Object>> keysOfMap = new HashSet<>();
    while (first.remainingCount > 0) {
      if (first.values.getCurrentRepetitionLevel() < key.entryRepetitionLevel()) {
        keysOfMap = new HashSet<>();
      }
      List<Object> encoding = new ArrayList<>();
      cursors.forEach(cursor -> cursor.readEntry(key.entryRepetitionLevel(), encoding));
      checkArgument(keysOfMap.add(encoding), "a map has two equal keys");
    }
  }

  /** A position in one of the scalars that form a key. */
  private static final class KeyCursor {
    private final ColumnReader values;
    private long remainingCount;

    KeyCursor(ColumnChunkReader chunk) {
      this.values = chunk.openValues();
      this.remainingCount = chunk.getTotalValueCount();
    }

    /** Adds the levels and values of one entry, or of an empty map, to {@code encoding}. */
    void readEntry(int entryRepetitionLevel, List<Object> encoding) {
      do {
        encoding.add(Math.max(values.getCurrentRepetitionLevel(), entryRepetitionLevel));
        int level = values.getCurrentDefinitionLevel();
        encoding.add(level == values.getDescriptor().getMaxDefinitionLevel() ? readValue() : level);
        values.consume();
      } while (--remainingCount > 0 && values.getCurrentRepetitionLevel() > entryRepetitionLevel);
    }

    /** Adding 0.0 makes the two zeros equal. Boxed NaNs already are. */
    private Object readValue() {
      return switch (values.getDescriptor().getPrimitiveType().getPrimitiveTypeName()) {
        case FLOAT -> values.getFloat() + 0.0;
        case DOUBLE -> values.getDouble() + 0.0;
        case BOOLEAN -> values.getBoolean();
        default -> ByteBuffer.wrap(ColumnChunkReader.encodeValue(values));
      };
    }
  }
}
