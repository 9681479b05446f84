package io.tablelog.parquet.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Type;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.format.HybridEncoding;
import io.tablelog.parquet.format.LeafColumn;
import io.tablelog.parquet.format.MappedDictionary;
import io.tablelog.parquet.format.StoredPage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.bitpacking.ByteBitPackingValuesReader;
import org.apache.parquet.column.values.bitpacking.Packer;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** The levels and values of a column's current data page, in buffers that the next page reuses. */
final class DecodedPage {
  private static final int[] EMPTY = {};

  private final LeafColumn column;
  private final ValueDecoder decoder;
  private final ScalarVector dictionary;
  private final ScalarVector plainValues;

  /** Replaces {@link #dictionary} if that would not fit in the heap. */
  private @Nullable MappedDictionary mappedDictionary;

  private ScalarVector values;
  private byte[] buffer = {};
  private int[] repetitionLevels = EMPTY;
  private int[] definitionLevels = EMPTY;

  /** For each entry, its index in {@link #values}, or -1 for null. Unused if {@link #isDense}. */
  private int[] valueIndexes = EMPTY;

  private int[] selectedIndexes = EMPTY;
  private boolean isDense;
  private int entryCount;

  DecodedPage(LeafColumn column, Type type) {
    this.column = column;
    this.decoder = new ValueDecoder(column);
    this.dictionary = ScalarVector.createVector(type);
    this.plainValues = ScalarVector.createVector(type);
    this.values = plainValues;
  }

  int getEntryCount() {
    return entryCount;
  }

  int getRepetitionLevel(int entryIndex) {
    return column.maxRepetitionLevel() == 0 ? 0 : repetitionLevels[entryIndex];
  }

  int getDefinitionLevel(int entryIndex) {
    return column.maxDefinitionLevel() == 0 ? 0 : definitionLevels[entryIndex];
  }

  @Nullable Object getObject(int entryIndex) {
    int index = isDense ? entryIndex : valueIndexes[entryIndex];
    if (index >= 0 && mappedDictionary != null && values == dictionary) {
      loadMappedValue(mappedDictionary, index);
      return dictionary.getObject(0);
    }
    return index < 0 ? null : values.getObject(index);
  }

  /** Makes the value {@code id} the only one of {@link #dictionary}. */
  private void loadMappedValue(MappedDictionary mapped, int id) {
    dictionary.clearValues();
    try {
      decoder.decodeValues(Encoding.PLAIN, mapped.readValue(id), 1, dictionary);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int getMaxDictionaryValueLength() {
    if (mappedDictionary != null) {
      return mappedDictionary.getMaxValueLength();
    }
    int length = Long.BYTES;
    if (dictionary instanceof BinaryVector binary) {
      for (int index = 0; index < binary.getSize(); index++) {
        length = Math.max(length, binary.getLength(index));
      }
    }
    return length;
  }

  /**
   * Appends the entries at {@code positions[start, end)}, where the first has {@code pagePosition}.
   */
  void copyValues(int[] positions, int start, int end, int pagePosition, ColumnVector target) {
    int count = end - start;
    int first = positions[start] - pagePosition;
    if (mappedDictionary != null && values == dictionary) {
      for (int index = start; index < end; index++) {
        int id = valueIndexes[positions[index] - pagePosition];
        if (id >= 0) {
          loadMappedValue(mappedDictionary, id);
        }
        target.appendSelection(dictionary, new int[] {Math.min(id, 0)}, 0, 1);
      }
    } else if (positions[end - 1] - positions[start] >= count) {
      selectedIndexes = reserveLength(selectedIndexes, count);
      for (int index = 0; index < count; index++) {
        int entryIndex = positions[start + index] - pagePosition;
        selectedIndexes[index] = isDense ? entryIndex : valueIndexes[entryIndex];
      }
      target.appendSelection(values, selectedIndexes, 0, count);
    } else if (isDense) {
      target.appendRange(values, first, first + count);
    } else {
      target.appendSelection(values, valueIndexes, first, first + count);
    }
  }

  void clearEntries() {
    entryCount = 0;
  }

  void decodeDictionary(StoredPage page, CompressionCodec codec) throws IOException {
    dictionary.clearValues();
    mappedDictionary =
        MappedDictionary.isNeeded(page, column) ? new MappedDictionary(page, codec) : null;
    if (mappedDictionary != null) {
      return;
    }
    int count = page.header().getDictionary_page_header().getNum_values();
    decoder.decodeValues(Encoding.PLAIN, decompressPage(page, codec), count, dictionary);
  }

  void decodeEntries(StoredPage page, CompressionCodec codec) throws IOException {
    entryCount = page.getValueCount();
    if (entryCount == 0) {
      return;
    }
    ByteBuffer input = decompressPage(page, codec);
    if (page.header().isSetData_page_header_v2()) {
      DataPageHeaderV2 header = page.header().getData_page_header_v2();
      repetitionLevels =
          decodeHybridLevels(
              input,
              header.getRepetition_levels_byte_length(),
              column.maxRepetitionLevel(),
              repetitionLevels);
      definitionLevels =
          decodeHybridLevels(
              input,
              header.getDefinition_levels_byte_length(),
              column.maxDefinitionLevel(),
              definitionLevels);
      decodeValues(header.getEncoding(), input);
    } else {
      DataPageHeader header = page.header().getData_page_header();
      repetitionLevels =
          decodeLevels(
              header.getRepetition_level_encoding(),
              input,
              column.maxRepetitionLevel(),
              repetitionLevels);
      definitionLevels =
          decodeLevels(
              header.getDefinition_level_encoding(),
              input,
              column.maxDefinitionLevel(),
              definitionLevels);
      decodeValues(header.getEncoding(), input);
    }
  }

  private ByteBuffer decompressPage(StoredPage page, CompressionCodec codec) throws IOException {
    int length = page.header().getUncompressed_page_size();
    if (buffer.length < length) {
      buffer = new byte[length];
    }
    page.decompressBody(codec, buffer);
    return ByteBuffer.wrap(buffer, 0, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  private int[] decodeLevels(Encoding encoding, ByteBuffer input, int maxLevel, int[] reusable)
      throws IOException {
    if (maxLevel == 0) {
      return reusable;
    }
    if (encoding == Encoding.RLE) {
      return decodeHybridLevels(input, input.getInt(), maxLevel, reusable);
    }
    checkArgument(encoding == Encoding.BIT_PACKED, "levels have the encoding %s", encoding);
    ValuesReader reader = new ByteBitPackingValuesReader(maxLevel, Packer.BIG_ENDIAN);
    ByteBufferInputStream stream = ByteBufferInputStream.wrap(input.slice());
    reader.initFromPage(entryCount, stream);
    input.position(input.position() + (int) stream.position());
    return IntStream.generate(reader::readInteger).limit(entryCount).toArray();
  }

  private int[] decodeHybridLevels(ByteBuffer input, int byteCount, int maxLevel, int[] reusable) {
    int end = input.position() + byteCount;
    int[] levels = reusable;
    if (maxLevel > 0) {
      levels = reserveLength(reusable, entryCount);
      HybridEncoding.decodeValues(input, HybridEncoding.getBitWidth(maxLevel), levels, entryCount);
    }
    input.position(end);
    return levels;
  }

  private void decodeValues(Encoding encoding, ByteBuffer input) throws IOException {
    int valueCount = countValues();
    boolean usesDictionary =
        encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
    values = usesDictionary ? dictionary : plainValues;
    isDense = !usesDictionary && valueCount == entryCount;
    valueIndexes = reserveLength(valueIndexes, isDense ? 0 : entryCount);
    plainValues.clearValues();
    if (valueCount > 0 && usesDictionary) {
      HybridEncoding.decodeValues(input, input.get(), valueIndexes, valueCount);
      checkDictionaryIndexes(valueCount);
    } else if (valueCount > 0) {
      decoder.decodeValues(encoding, input, valueCount, plainValues);
    }
    if (valueCount < entryCount) {
      // Going backward lets dictionary indexes move to their entries in place.
      int valueIndex = valueCount - 1;
      for (int index = entryCount - 1; index >= 0; index--) {
        if (definitionLevels[index] == column.maxDefinitionLevel()) {
          valueIndexes[index] = usesDictionary ? valueIndexes[valueIndex] : valueIndex;
          valueIndex--;
        } else {
          valueIndexes[index] = -1;
        }
      }
    }
  }

  private int countValues() {
    int maxLevel = column.maxDefinitionLevel();
    if (maxLevel == 0) {
      return entryCount;
    }
    int valueCount = 0;
    for (int index = 0; index < entryCount; index++) {
      valueCount += definitionLevels[index] == maxLevel ? 1 : 0;
    }
    return valueCount;
  }

  private void checkDictionaryIndexes(int valueCount) {
    int size = mappedDictionary == null ? dictionary.getSize() : mappedDictionary.getSize();
    for (int index = 0; index < valueCount; index++) {
      Objects.checkIndex(valueIndexes[index], size);
    }
  }

  private static int[] reserveLength(int[] array, int length) {
    return array.length < length ? new int[length] : array;
  }
}
