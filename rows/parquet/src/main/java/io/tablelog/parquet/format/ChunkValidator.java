package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;

/** Checks the values of one column chunk. It reads them unless the footer's bounds suffice. */
final class ChunkValidator {
  /** From these values on, the legacy calendar agrees with the one that Parquet specifies. */
  private static final Map<Type, String> CALENDAR_LIMITS =
      Map.of(PrimitiveType.DATE, "1582-10-15", PrimitiveType.TIMESTAMP, "1900-01-01");

  private static final long JULIAN_DAY_OF_EPOCH = LocalDate.EPOCH.getLong(JulianFields.JULIAN_DAY);
  private static final long SECONDS_PER_DAY = 86_400;
  private static final long NANOS_PER_DAY = SECONDS_PER_DAY * 1_000_000_000;
  private static final long MAX_EPOCH_DAY = Long.MAX_VALUE / (SECONDS_PER_DAY * 1_000_000) - 1;
  private static final long INT96_CALENDAR_LIMIT_DAY = LocalDate.of(1900, 1, 1).toEpochDay();

  private final WriterProfile writer;
  private final FileRanges file;
  private final LeafColumn leaf;
  private final RowGroup rowGroup;
  private final FooterStatistics decoder;
  private final Statistics statistics;
  private final Type type;

  ChunkValidator(ParquetFooter footer, FileRanges file, LeafColumn leaf, RowGroup rowGroup) {
    this.writer = footer.getWriter();
    this.file = file;
    this.leaf = leaf;
    this.rowGroup = rowGroup;
    this.decoder = new FooterStatistics(footer.getMetadata(), writer, leaf.field());
    this.statistics = decoder.getChunkStatistics(rowGroup);
    this.type = ParquetTypes.findScalarType(leaf.field().element()).orElse(PrimitiveType.BINARY);
  }

  /** Checks that every engine reads each value as its writer meant it. */
  void checkValues() throws IOException {
    if (leaf.isInt96()) {
      visitDistinctValues(bytes -> checkMicroseconds(decodeInt96(bytes)));
    } else if (type != PrimitiveType.STRING) {
      Range<Value> range =
          ParquetTypes.findIntegerRange(leaf.field().element()).orElse(ValueRules.getRange(type));
      visitUnlessBounded(range, value -> ValueRules.checkRange(range, type, value));
      checkCalendar();
      if (decoder.hasUnreliableDecimalOrder()) {
        checkDecimalBounds();
      }
    } else if (!writer.validatesStrings()) {
      visitDistinctValues(ValueRules::checkString);
    }
  }

  /** Checks that no date or timestamp depends on the calendar that its reader assumes. */
  void checkCalendar() throws IOException {
    if (leaf.isInt96()) {
      visitDistinctValues(this::decodeInt96);
    } else if (CALENDAR_LIMITS.containsKey(type) && writer.mayUseLegacyCalendar(leaf)) {
      Range<Value> range = Range.atLeast(Value.of(type, CALENDAR_LIMITS.get(type)));
      visitUnlessBounded(range, value -> checkCalendarsAgree(range.contains(value)));
    }
  }

  private void checkCalendarsAgree(boolean calendarsAgree) {
    checkArgument(
        calendarsAgree,
        "a value before %s may be in the legacy calendar of Spark or Hive; read the file with Spark, and insert its rows",
        CALENDAR_LIMITS.get(type));
  }

  private Instant decodeInt96(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    long nanosOfDay = buffer.getLong();
    int julianDay = buffer.getInt();
    long epochDay = julianDay - JULIAN_DAY_OF_EPOCH;
    // Spark lets both parts overflow, and other engines read them as unsigned.
    checkArgument(
        julianDay >= 0
            && epochDay <= MAX_EPOCH_DAY
            && nanosOfDay >= 0
            && nanosOfDay < NANOS_PER_DAY,
        "an INT96 value has julianDay=%s and nanosOfDay=%s, which engines read differently; read the file with Spark, and insert its rows",
        julianDay,
        nanosOfDay);
    checkCalendarsAgree(epochDay >= INT96_CALENDAR_LIMIT_DAY || !writer.mayUseLegacyCalendar(leaf));
    return Instant.ofEpochSecond(epochDay * SECONDS_PER_DAY, nanosOfDay);
  }

  private static void checkMicroseconds(Instant value) {
    checkArgument(
        value.equals(value.truncatedTo(ChronoUnit.MICROS)),
        "the INT96 value %s has nanoseconds, but a timestamp has microseconds; round the values first",
        value);
  }

  /** Visits the values unless the statistics show that all of them are in {@code range}. */
  private void visitUnlessBounded(Range<Value> range, Consumer<Value> visitor) throws IOException {
    List<Value> bounds = decoder.decodeBounds(statistics);
    if (bounds.isEmpty() ? !range.equals(Range.all()) : !range.containsAll(bounds)) {
      visitDistinctValues(bytes -> visitor.accept(requireNonNull(decoder.decodeValue(bytes))));
    }
  }

  private void visitDistinctValues(Consumer<byte[]> visitor) throws IOException {
    if (statistics.getNull_count() != leaf.getChunkMetadata(rowGroup).getNum_values()) {
      try (ColumnChunkReader reader = new ColumnChunkReader(file, leaf, rowGroup)) {
        reader.visitDistinctValues(visitor);
      }
    }
  }

  /** Every engine skips row groups and pages by bounds that are declared to be numeric. */
  private void checkDecimalBounds() throws IOException {
    boolean hasChunkBounds = statistics.isSetMin_value() && statistics.isSetMax_value();
    ColumnIndex pages = readColumnIndex(leaf.field().getChunk(rowGroup));
    try (ColumnChunkReader reader = new ColumnChunkReader(file, leaf, rowGroup)) {
      reader.visitValues(
          (bytes, pageIndex) -> {
            BigInteger value = new BigInteger(bytes);
            if (hasChunkBounds) {
              checkBounds(value, statistics.bufferForMin_value(), statistics.bufferForMax_value());
            }
            if (pageIndex < pages.getMin_valuesSize()) {
              checkBounds(
                  value,
                  pages.getMin_values().get(pageIndex),
                  pages.getMax_values().get(pageIndex));
            }
          });
    }
  }

  private ColumnIndex readColumnIndex(ColumnChunk chunk) throws IOException {
    if (!chunk.isSetColumn_index_offset()) {
      return new ColumnIndex();
    }
    try (InputStream input =
        file.openRange(chunk.getColumn_index_offset(), chunk.getColumn_index_length())) {
      return Util.readColumnIndex(input);
    }
  }

  private static void checkBounds(BigInteger value, ByteBuffer lower, ByteBuffer upper) {
    checkArgument(
        decodeDecimal(lower).compareTo(value) <= 0 && value.compareTo(decodeDecimal(upper)) <= 0,
        "a decimal is outside the bounds that the file declares, so engines would skip its row; load the file with append");
  }

  private static BigInteger decodeDecimal(ByteBuffer bound) {
    return new BigInteger(bound.array(), bound.arrayOffset() + bound.position(), bound.remaining());
  }
}
