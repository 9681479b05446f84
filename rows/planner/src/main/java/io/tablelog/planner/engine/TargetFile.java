package io.tablelog.planner.engine;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.OpenedFile;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** A file of the target whose footer has been read. */
public record TargetFile(TableReader reader, OpenedFile openedFile) {
  public static TargetFile openFile(TableReader reader, DataFile file) {
    return new TargetFile(reader, Transfers.awaitResult(reader.readFooter(file)));
  }

  /** Returns those of {@code positions} whose statistics allow {@code predicate} to match. */
  public RoaringBitmap prunePositions(RoaringBitmap positions, BoundPredicate predicate) {
    return predicate.mayMatch(openedFile.file())
        ? RoaringBitmap.and(
            positions, Transfers.awaitResult(reader.selectPositions(openedFile, predicate)))
        : new RoaringBitmap();
  }

  /** Opens {@code columns} of the rows at {@code positions}, and requests their first pages. */
  public DataFileReader openRows(List<Field> columns, RoaringBitmap positions) {
    return reader.openRows(openedFile, columns, positions);
  }
}
