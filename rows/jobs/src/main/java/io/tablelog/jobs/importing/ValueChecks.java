package io.tablelog.jobs.importing;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.parquet.store.Transfers.awaitResult;
import static java.util.Objects.requireNonNull;

import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StatisticsPolicy;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.format.Bounds;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Compares the statistics and the partition that a source declares with the values of one file. It
 * reads a column only if the footer does not confirm the declaration. Blocks.
 *
 * @param lacksNan whether an inspection has shown that no bounds in the footer ignore a NaN
 */
public record ValueChecks(
    FileStores stores,
    TableDefinition definition,
    DataFile file,
    ParquetFooter footer,
    boolean lacksNan) {
  private static final Value NULL_DIRECTORY_VALUE = Value.ofString(HivePaths.NULL_TEXT);

  /**
   * Throws {@link IllegalArgumentException} if a row lies outside the file's partition.
   *
   * @param isDelta whether a null partition may store the values that Delta converts to null
   * @return the names of the columns that store such a value
   */
  public Set<String> checkPartition(boolean isDelta) {
    Set<String> convertedColumns = new LinkedHashSet<>();
    List<PartitionField> fields = file.getPartition().getSpec().fields();
    for (int index = 0; index < fields.size(); index++) {
      PartitionField field = fields.get(index);
      Field column = definition.getSchema().getField(field.sourceId());
      Value expected = file.getPartition().getValue(index);
      if ((field.isIdentity() && findStoredColumn(column).isEmpty())
          || provesPartition(readFooterStatistics(column), field, expected)) {
        continue;
      }
      visitValues(
          column,
          value -> {
            if (isDelta && expected == null && isConvertedToNull(column, value)) {
              convertedColumns.add(column.name());
            } else {
              checkArgument(
                  Objects.equals(value == null ? null : field.applyTransform(value), expected),
                  "column '%s' has a value outside the file's partition %s; rewrite the file in the source",
                  column.name(),
                  field.formatTerm(definition.getSchema()));
            }
          });
    }
    return convertedColumns;
  }

  /** Returns whether Delta assigns the non-null {@code value} to the null partition. */
  static boolean isConvertedToNull(Field column, @Nullable Value value) {
    return value != null
        && (column.type() == PrimitiveType.STRING || column.type() == PrimitiveType.BINARY)
        && (value.getByteCount() == 0 || value.equals(NULL_DIRECTORY_VALUE));
  }

  /** Returns whether the declared statistics hold for all stored rows. */
  public boolean hasValidStatistics() {
    return file.getStatistics().stream()
        .allMatch(declared -> isValid(declared, findActualStatistics(declared)));
  }

  /** Returns the file with its actual statistics, which do not depend on the declared ones. */
  public DataFile correctStatistics() {
    DataFile.Builder builder =
        DataFile.builder()
            .setPath(file.getPhysicalPath())
            .setPartition(file.getPartition())
            .setByteCount(file.getByteCount())
            .setRowCount(file.getPhysicalRowCount())
            .setHasFieldIds(file.hasFieldIds());
    for (int fieldId :
        StatisticsPolicy.listFieldIds(
            definition.withPartitionSpec(file.getPartition().getSpec()))) {
      Field column = definition.getSchema().getField(fieldId);
      if (findStoredColumn(column).isPresent()) {
        ColumnStatistics stored = readFooterStatistics(column);
        boolean isComplete =
            stored.nullCount() == file.getPhysicalRowCount()
                || (stored.nullCount() >= 0
                    && stored.nanCount() >= 0
                    && stored.lowerBound() != null);
        builder.addStatistics(
            Bounds.truncateBounds(isComplete ? stored : scanColumn(column), column.type()));
      }
    }
    return builder.build();
  }

  /** No reader uses the statistics of a dropped column, or of one that the partition has. */
  private ColumnStatistics findActualStatistics(ColumnStatistics declared) {
    Field column = definition.getSchema().findField(declared.fieldId()).orElse(null);
    if (column == null || file.getPartition().indexOf(column.id()) >= 0) {
      return declared;
    }
    ColumnStatistics stored = readFooterStatistics(column);
    return isValid(declared, stored) ? stored : scanColumn(column);
  }

  private boolean isValid(ColumnStatistics declared, ColumnStatistics actual) {
    long rowCount = file.getPhysicalRowCount();
    boolean lacksValues = actual.nullCount() + Math.max(0, actual.nanCount()) == rowCount;
    return declared.equals(actual)
        || ((declared.nullCount() < 0 || declared.nullCount() == actual.nullCount())
            && (declared.nanCount() < 0 || declared.nanCount() == actual.nanCount())
            && ((lacksValues && actual.nullCount() >= 0)
                || ((declared.lowerBound() == null
                        || isOrdered(declared.lowerBound(), actual.lowerBound()))
                    && (declared.upperBound() == null
                        || isOrdered(actual.upperBound(), declared.upperBound())))));
  }

  private static boolean isOrdered(@Nullable Value lower, @Nullable Value upper) {
    return lower != null && upper != null && lower.compareTo(upper) <= 0;
  }

  private boolean provesPartition(
      ColumnStatistics stored, PartitionField field, @Nullable Value expected) {
    if (expected == null) {
      return stored.nullCount() == file.getPhysicalRowCount();
    }
    Value lower = stored.lowerBound();
    Value upper = stored.upperBound();
    return stored.nullCount() == 0
        && lower != null
        && upper != null
        && (!field.transform().isBucket() || lower.equals(upper))
        && expected.equals(field.applyTransform(lower))
        && expected.equals(field.applyTransform(upper));
  }

  Optional<ParquetField> findStoredColumn(Field column) {
    return footer.getRoot().findChild(column, definition, file.hasFieldIds());
  }

  private ColumnStatistics readFooterStatistics(Field column) {
    ColumnStatistics stored =
        findStoredColumn(column)
            .map(field -> footer.computeStatistics(field, column.id()))
            .orElse(new ColumnStatistics(column.id(), file.getPhysicalRowCount(), 0, null, null));
    return lacksNan && stored.nanCount() < 0 && stored.lowerBound() != null
        ? new ColumnStatistics(
            column.id(), stored.nullCount(), 0, stored.lowerBound(), stored.upperBound())
        : stored;
  }

  private ColumnStatistics scanColumn(Field column) {
    var summary =
        new Consumer<@Nullable Value>() {
          long nullCount;
          long nanCount;
          @Nullable Value lower;
          @Nullable Value upper;

          @Override
          public void accept(@Nullable Value value) {
            if (value == null) {
              nullCount++;
            } else if (column.type().isFloatingPoint() && value.equals(Value.NAN)) {
              nanCount++;
            } else {
              lower = isOrdered(lower, value) ? lower : value;
              upper = isOrdered(value, upper) ? upper : value;
            }
          }
        };
    visitValues(column, summary);
    return new ColumnStatistics(
        column.id(), summary.nullCount, summary.nanCount, summary.lower, summary.upper);
  }

  /** Returns the first stored value of {@code column}, in a file that has rows. */
  @Nullable Value readFirstValue(Field column) {
    ScalarVector values =
        (ScalarVector) requireNonNull(openColumn(column, 1).readBatch()).getColumn(0);
    return values.isNull(0) ? null : values.getValue(0);
  }

  /** Visits the stored values, also of deleted rows and of a partition column. */
  private void visitValues(Field column, Consumer<@Nullable Value> visitor) {
    DataFileReader reader = openColumn(column, file.getPhysicalRowCount());
    for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      ScalarVector values = (ScalarVector) batch.getColumn(0);
      for (int index = 0; index < batch.getRowCount(); index++) {
        visitor.accept(values.isNull(index) ? null : values.getValue(index));
      }
    }
  }

  private DataFileReader openColumn(Field column, long rowCount) {
    return awaitResult(
        new TableReader(definition, stores.resolveLocation(file.getPhysicalPath()).store(), stores)
            .openFile(
                file.toBuilder().setPartition(Partition.EMPTY).build(),
                List.of(column),
                RoaringBitmap.bitmapOfRange(0, rowCount)));
  }
}
