package io.tablelog.spark.metadata;

import static io.tablelog.spark.session.Interrupts.callInterruptibly;

import io.tablelog.spark.session.TableVersion;
import java.util.Arrays;
import java.util.Set;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.LocalScan;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.read.SupportsPushDownFilters;
import org.apache.spark.sql.sources.EqualTo;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.GreaterThan;
import org.apache.spark.sql.sources.GreaterThanOrEqual;
import org.apache.spark.sql.sources.LessThan;
import org.apache.spark.sql.sources.LessThanOrEqual;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The metadata table {@code kind} of the version {@code source}. */
public record MetadataTable(String name, MetadataKind kind, TableVersion source)
    implements SupportsRead {
  @Override
  public Column[] columns() {
    return Arrays.stream(kind.getSchema().fields())
        .map(field -> Column.create(field.name(), field.dataType()))
        .toArray(Column[]::new);
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.BATCH_READ);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    return new RangeBuilder();
  }

  /** Narrows the part of the log that the history reads. Spark still applies every filter. */
  private final class RangeBuilder implements SupportsPushDownFilters {
    private long firstVersion = 1;
    private long lastVersion = source.snapshot().getVersion();

    @Override
    public Filter[] pushFilters(Filter[] filters) {
      for (Filter filter : filters) {
        if (!Arrays.equals(filter.references(), new String[] {"version"})) {
          continue;
        }
        if (filter instanceof EqualTo equality) {
          raiseStart(equality.value());
          lowerEnd(equality.value());
        } else if (filter instanceof GreaterThan comparison) {
          raiseStart(comparison.value());
        } else if (filter instanceof GreaterThanOrEqual comparison) {
          raiseStart(comparison.value());
        } else if (filter instanceof LessThan comparison) {
          lowerEnd(comparison.value());
        } else if (filter instanceof LessThanOrEqual comparison) {
          lowerEnd(comparison.value());
        }
      }
      return filters;
    }

    private void raiseStart(Object bound) {
      firstVersion = Math.max(firstVersion, (Long) bound);
    }

    private void lowerEnd(Object bound) {
      lastVersion = Math.min(lastVersion, (Long) bound);
    }

    @Override
    public Filter[] pushedFilters() {
      return new Filter[0];
    }

    @Override
    public Scan build() {
      return new MetadataScan(MetadataTable.this, firstVersion, lastVersion);
    }
  }

  private record MetadataScan(MetadataTable table, long firstVersion, long lastVersion)
      implements LocalScan {
    @Override
    public StructType readSchema() {
      return table.kind.getSchema();
    }

    @Override
    public InternalRow[] rows() {
      var converter = CatalystTypeConverters.createToCatalystConverter(readSchema());
      return callInterruptibly(
          () ->
              table
                  .kind
                  .streamRows(table.source, firstVersion, lastVersion)
                  .map(row -> (InternalRow) converter.apply(row))
                  .toArray(InternalRow[]::new));
    }
  }
}
