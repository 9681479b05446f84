package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdException;
import io.airlift.compress.MalformedInputException;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.apache.parquet.ParquetRuntimeException;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/**
 * The rules under which every engine reads the same rows from a Parquet file. All writers and
 * import apply them before a commit. Each method blocks, and throws {@link
 * IllegalArgumentException} with the column and the cause.
 */
public final class FileRules {
  /** Grows when a rule is added, which invalidates the saved results of unfinished imports. */
  public static final int REVISION = 5;

  private static final Set<CompressionCodec> CODECS =
      EnumSet.of(
          CompressionCodec.UNCOMPRESSED,
          CompressionCodec.SNAPPY,
          CompressionCodec.GZIP,
          CompressionCodec.ZSTD,
          CompressionCodec.LZ4_RAW);
  private static final Set<Encoding> ENCODINGS =
      EnumSet.of(
          Encoding.PLAIN,
          Encoding.PLAIN_DICTIONARY,
          Encoding.RLE_DICTIONARY,
          Encoding.RLE,
          Encoding.BIT_PACKED,
          Encoding.DELTA_BINARY_PACKED,
          Encoding.DELTA_LENGTH_BYTE_ARRAY,
          Encoding.DELTA_BYTE_ARRAY);

  @FunctionalInterface
  interface ChunkRule {
    void checkChunk(LeafColumn leaf, RowGroup rowGroup) throws IOException;
  }

  private FileRules() {}

  /** Checks a file that a writer has just finished, and returns its footer. */
  public static ParquetFooter checkWrittenFile(Path path) {
    ParquetFooter footer = ParquetFooter.readFile(path);
    try {
      checkDataFile(footer, FileRanges.ofFile(path));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("Cannot write " + e.getMessage(), e);
    }
    return footer;
  }

  /** A migration that inspects only a sample takes the source's word for the field ids. */
  public static void checkFieldIds(DataFile file, ParquetFooter footer) {
    checkFieldIds(
        file,
        footer.getRoot().children().stream().anyMatch(column -> column.getFieldId().isPresent()));
  }

  /** Like the other form, for a reader with its own footer. */
  public static void checkFieldIds(DataFile file, boolean storesFieldId) {
    checkArgument(
        storesFieldId
            || !(file.hasFieldIds()
                && file.hasLineage()
                && ExternalStores.isAbsolute(file.getPhysicalPath())),
        "no column has a field id, and the migrated source had no name mapping");
  }

  /** Checks a file that becomes part of a table as it is. */
  public static void checkDataFile(ParquetFooter footer, FileRanges file) {
    FileMetaData metadata = footer.getMetadata();
    checkArgument(!metadata.isSetEncryption_algorithm(), "the file is encrypted");
    checkArgument(
        metadata.getNum_rows() == footer.getRowCount(),
        "the footer declares %s rows, but the row groups have %s",
        metadata.getNum_rows(),
        footer.getRowCount());
    footer.getRoot().children().forEach(column -> checkNesting(column, column.getName()));
    applyRule(footer, (leaf, rowGroup) -> checkEncoding(leaf, leaf.getChunkMetadata(rowGroup)));
    applyRule(
        footer, (leaf, rowGroup) -> new ChunkValidator(footer, file, leaf, rowGroup).checkValues());
    applyRule(footer, new MapKeyValidator(footer, file)::checkKeys);
  }

  /** Checks a file whose rows are copied, by a reader that keeps nanoseconds and ignores bounds. */
  public static void checkInputFile(ParquetFooter footer, FileRanges file) {
    checkInputFields(footer.getRoot(), "");
    verifyChecksums(footer, file, columnIndex -> true);
    checkCalendar(footer, file);
  }

  /** Refuses a date or timestamp whose meaning depends on the writer's legacy calendar. */
  public static void checkCalendar(ParquetFooter footer, FileRanges file) {
    applyRule(
        footer,
        (leaf, rowGroup) -> new ChunkValidator(footer, file, leaf, rowGroup).checkCalendar());
  }

  /** Checks the INT96 values of a file for a reader that truncates them to microseconds. */
  public static void checkInt96Values(ParquetFooter footer, FileRanges file) {
    applyRule(
        footer,
        (leaf, rowGroup) -> {
          if (leaf.isInt96()) {
            new ChunkValidator(footer, file, leaf, rowGroup).checkValues();
          }
        });
  }

  /** DuckDB would give a repeated name a suffix, and read a wider decimal as a double. */
  private static void checkInputFields(ParquetField parent, String pathPrefix) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (ParquetField field : parent.children()) {
      String path = pathPrefix + field.getName();
      checkArgument(names.add(field.getName()), "column '%s' occurs twice", path);
      int precision = ParquetTypes.getPrecision(field.element());
      checkArgument(
          precision <= DecimalType.MAX_PRECISION,
          "column '%s' is a decimal with precision=%s, but the limit is %s digits; write it as a narrower decimal or as a string",
          path,
          precision,
          DecimalType.MAX_PRECISION);
      checkInputFields(field, path + ".");
    }
  }

  /** Verifies the page checksums, if the file has any, for a reader that ignores them. */
  public static void verifyChecksums(
      ParquetFooter footer, FileRanges file, IntPredicate includesColumn) {
    applyRule(
        footer,
        (leaf, rowGroup) -> {
          if (includesColumn.test(leaf.columnIndex())) {
            ColumnChunkReader.verifyChecksums(file, leaf.getChunkMetadata(rowGroup));
          }
        });
  }

  static void applyRule(ParquetFooter footer, ChunkRule rule) {
    for (LeafColumn leaf : LeafColumn.listLeaves(footer.getMetadata().getSchema())) {
      try {
        for (RowGroup rowGroup : footer.getMetadata().getRow_groups()) {
          if (rowGroup.getNum_rows() > 0) {
            rule.checkChunk(leaf, rowGroup);
          }
        }
      } catch (IOException
          | UncheckedIOException
          | IllegalArgumentException
          | MalformedInputException
          | ParquetRuntimeException
          | ZstdException e) {
        throw new IllegalArgumentException(
            "column '%s': %s".formatted(leaf.columnName(), e.getMessage()), e);
      }
    }
  }

  static boolean isTwoLevelList(ParquetField field) {
    return field.shape() == ParquetField.Shape.LIST && field.children().get(0).isRepeated();
  }

  private static void checkNesting(ParquetField field, String columnName) {
    LogicalType logical = field.element().getLogicalType();
    checkArgument(
        logical == null || !logical.isSetVARIANT(),
        "column '%s' has a VARIANT, which a table cannot have; write it as a JSON string",
        columnName);
    boolean portable =
        switch (field.shape()) {
          case SCALAR, STRUCT -> true;
          // Iceberg's readers join the two-level lists of adjacent rows.
          case LIST -> !isTwoLevelList(field);
          case MAP -> field.element().getConverted_type() != ConvertedType.MAP_KEY_VALUE;
        };
    checkArgument(
        portable,
        "column '%s' has a list or map in a legacy layout that not every engine reads; read the file with Spark, and insert its rows",
        columnName);
    field.children().forEach(child -> checkNesting(child, columnName));
  }

  private static void checkEncoding(LeafColumn leaf, ColumnMetaData chunk) {
    checkPortable(CODECS.contains(chunk.getCodec()), "the codec " + chunk.getCodec());
    for (Encoding encoding : chunk.getEncodings()) {
      checkPortable(ENCODINGS.contains(encoding), "the encoding " + encoding);
    }
    SchemaElement element = leaf.field().element();
    var type = ParquetTypes.convertField(leaf.field()).type();
    int length = element.getType_length();
    switch (element.getType()) {
      case BYTE_ARRAY ->
          checkPortable(!(type instanceof DecimalType), "decimals in variable-length byte arrays");
      // Spark extends the sign of a decimal of up to 18 digits wrongly from 9 to 15 bytes.
      case FIXED_LEN_BYTE_ARRAY ->
          checkPortable(
              type instanceof DecimalType decimal
                  ? length == 16 || length <= (decimal.precision() <= 18 ? 8 : 16)
                  : type == PrimitiveType.BINARY,
              "%s in arrays of %s bytes".formatted(type, length));
      default -> {}
    }
  }

  private static void checkPortable(boolean portable, String feature) {
    checkArgument(portable, "not every engine reads %s; load the file with append", feature);
  }
}
