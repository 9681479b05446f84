package io.tablelog.jobs.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import io.airlift.compress.MalformedInputException;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.ParquetRuntimeException;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;

/**
 * Finds values that engines would read wrongly from a foreign file. It reads only the column chunks
 * about which the footer leaves a doubt, such as those of type INT96, which has no bounds.
 */
public final class ValueChecks {
  /** From these values on, the legacy calendar agrees with the one that Parquet specifies. */
  private static final Map<Type, String> CALENDAR_LIMITS =
      Map.of(PrimitiveType.DATE, "1582-10-15", PrimitiveType.TIMESTAMP, "1900-01-01");

  private static final long JULIAN_DAY_OF_EPOCH = LocalDate.EPOCH.getLong(JulianFields.JULIAN_DAY);
  private static final long SECONDS_PER_DAY = 86_400;
  private static final long NANOS_PER_DAY = SECONDS_PER_DAY * 1_000_000_000;
  private static final long MAX_EPOCH_DAY = Long.MAX_VALUE / (SECONDS_PER_DAY * 1_000_000) - 1;
  private static final long INT96_CALENDAR_LIMIT_DAY = LocalDate.of(1900, 1, 1).toEpochDay();

  /** Creates the test of one chunk's values, which throws if a value is refused. */
  @FunctionalInterface
  private interface VisitorFactory {
    ObjIntConsumer<byte[]> createVisitor(FileRanges file) throws IOException;
  }

  private record ChunkCheck(LeafColumn leaf, ColumnChunk chunk, VisitorFactory factory) {}

  private final List<ChunkCheck> checks = new ArrayList<>();

  private ValueChecks(ParquetFooter footer, boolean inPlace) {
    FileMetaData metadata = footer.getMetadata();
    WriterProfile writer = footer.getWriter();
    for (LeafColumn leaf : LeafColumn.listLeaves(metadata.getSchema())) {
      FooterStatistics statistics = new FooterStatistics(metadata, writer, leaf.field());
      for (RowGroup rowGroup : metadata.getRow_groups()) {
        ColumnChunk chunk = statistics.getChunk(rowGroup);
        if (!chunk.isSetMeta_data() || chunk.getMeta_data().getNum_values() == 0) {
          continue;
        }
        boolean legacyCalendar = writer.mayUseLegacyCalendar(leaf);
        if (leaf.isInt96()) {
          planInt96Check(leaf, chunk, legacyCalendar, inPlace);
        } else if (inPlace && statistics.hasUnreliableDecimalOrder()) {
          planBoundsCheck(leaf, chunk, statistics.getChunkStatistics(rowGroup));
        } else if (inPlace || legacyCalendar) {
          planRangeCheck(
              leaf, chunk, legacyCalendar, statistics, statistics.getChunkStatistics(rowGroup));
        }
      }
    }
  }

  /** Plans the checks of a file that becomes part of a table as it is. */
  public static ValueChecks planForImport(ParquetFooter footer) {
    return new ValueChecks(footer, true);
  }

  /** Plans the checks of a file whose reader keeps nanoseconds and ignores unreliable bounds. */
  public static ValueChecks planForCopy(ParquetFooter footer) {
    return new ValueChecks(footer, false);
  }

  /** Returns whether {@link #runChecks} reads nothing. */
  public boolean isEmpty() {
    return checks.isEmpty();
  }

  /**
   * Reads the doubtful column chunks from {@code file}.
   *
   * @throws IllegalArgumentException with the column and the cause, if a value would be misread
   */
  public void runChecks(FileRanges file) {
    for (ChunkCheck check : checks) {
      try {
        ColumnChunkReader.visitValues(
            file, check.leaf(), check.chunk().getMeta_data(), check.factory().createVisitor(file));
      } catch (IOException
          | UncheckedIOException
          | IllegalArgumentException
          | MalformedInputException
          | ParquetRuntimeException e) {
        throw new IllegalArgumentException(
            "column '%s': %s".formatted(check.leaf().columnName(), e.getMessage()), e);
      }
    }
  }

  private void planInt96Check(
      LeafColumn leaf, ColumnChunk chunk, boolean legacyCalendar, boolean refusesNanoseconds) {
    ObjIntConsumer<byte[]> visitor =
        (bytes, pageIndex) -> {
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
          checkCalendar(
              !legacyCalendar || epochDay >= INT96_CALENDAR_LIMIT_DAY, PrimitiveType.TIMESTAMP);
          if (refusesNanoseconds && nanosOfDay % 1000 != 0) {
            throw new IllegalArgumentException(
                "the INT96 value %s has nanoseconds, but a timestamp has microseconds; round the values first"
                    .formatted(Instant.ofEpochSecond(epochDay * SECONDS_PER_DAY, nanosOfDay)));
          }
        };
    checks.add(new ChunkCheck(leaf, chunk, file -> visitor));
  }

  /** Checks dates and timestamps, unless their bounds show that all are in range. */
  private void planRangeCheck(
      LeafColumn leaf,
      ColumnChunk chunk,
      boolean legacyCalendar,
      FooterStatistics decoder,
      Statistics statistics) {
    Type type = ParquetTypes.findScalarType(leaf.field().element()).orElse(PrimitiveType.BINARY);
    if (type != PrimitiveType.DATE
        && type != PrimitiveType.TIMESTAMP
        && type != PrimitiveType.TIMESTAMP_NTZ) {
      return;
    }
    // DuckDB reads the two ends of the integer range, and what overflows it, as infinity.
    long infinity = type == PrimitiveType.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
    Range<Value> finite = Range.open(Value.ofLong(-infinity), Value.ofLong(infinity));
    Range<Value> proleptic =
        legacyCalendar && CALENDAR_LIMITS.containsKey(type)
            ? Range.atLeast(Value.of(type, CALENDAR_LIMITS.get(type)))
            : Range.all();
    List<Value> bounds = decoder.decodeBounds(statistics);
    boolean allNull = statistics.getNull_count() == chunk.getMeta_data().getNum_values();
    if (allNull
        || (!bounds.isEmpty() && finite.containsAll(bounds) && proleptic.containsAll(bounds))) {
      return;
    }
    ObjIntConsumer<byte[]> visitor =
        (bytes, pageIndex) -> {
          Value value = requireNonNull(decoder.decodeValue(bytes));
          checkArgument(
              finite.contains(value), "a value is infinite, or outside the range of %s", type);
          checkCalendar(proleptic.contains(value), type);
        };
    checks.add(new ChunkCheck(leaf, chunk, file -> visitor));
  }

  private static void checkCalendar(boolean calendarsAgree, Type type) {
    checkArgument(
        calendarsAgree,
        "a value before %s may be in the legacy calendar of Spark or Hive; read the file with Spark, and insert its rows",
        CALENDAR_LIMITS.get(type));
  }

  /** Every engine skips row groups and pages by bounds that are declared to be numeric. */
  private void planBoundsCheck(LeafColumn leaf, ColumnChunk chunk, Statistics statistics) {
    boolean hasChunkBounds = statistics.isSetMin_value() && statistics.isSetMax_value();
    if (!hasChunkBounds && !chunk.isSetColumn_index_offset()) {
      return;
    }
    VisitorFactory factory =
        file -> {
          ColumnIndex pages = readColumnIndex(file, chunk);
          return (bytes, pageIndex) -> {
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
          };
        };
    checks.add(new ChunkCheck(leaf, chunk, factory));
  }

  private static ColumnIndex readColumnIndex(FileRanges file, ColumnChunk chunk)
      throws IOException {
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
