package io.tablelog.flink.sql;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.flink.row.FieldMatching;
import io.tablelog.flink.source.SourceSettings;
import io.tablelog.flink.source.TableSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.RuntimeConverter;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.connector.source.SourceProvider;
import org.apache.flink.table.connector.source.abilities.SupportsFilterPushDown;
import org.apache.flink.table.connector.source.abilities.SupportsProjectionPushDown;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.expressions.ResolvedExpression;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeRoot;
import org.apache.flink.table.types.logical.RowType;

/** A table that a SQL query reads. */
public final class SqlSource
    implements ScanTableSource, SupportsProjectionPushDown, SupportsFilterPushDown {
  private SourceSettings settings;

  private SqlSource(SourceSettings settings) {
    this.settings = settings;
  }

  /** Flink plans with the declared key, {@code keyIndexes}, which may differ from the table's. */
  public static SqlSource createSource(SourceSettings settings, RowType rowType, int[] keyIndexes) {
    TableVersions.recordLoadedVersion(settings);
    List<Field> columns = resolveFields(rowType, settings.columns());
    List<Field> keyFields =
        keyIndexes.length == 0
            ? settings.keyFields()
            : Arrays.stream(keyIndexes).mapToObj(columns::get).toList();
    return new SqlSource(settings.withColumns(columns).withKeyFields(keyFields));
  }

  /** Returns the declared fields, in their order and with their nullability. */
  private static List<Field> resolveFields(RowType rowType, List<Field> fields) {
    List<Field> resolved = new ArrayList<>();
    FieldMatching.matchNames(
        fields,
        rowType.getFieldNames(),
        (name, index) ->
            resolved.add(resolveField(rowType.getTypeAt(resolved.size()), fields.get(index))));
    return resolved;
  }

  private static Field resolveField(LogicalType sqlType, Field field) {
    Type type = field.type();
    List<LogicalType> children = sqlType.getChildren();
    if (type instanceof StructType struct && sqlType instanceof RowType row) {
      type = new StructType(resolveFields(row, struct.fields()));
    } else if (type instanceof ListType list && sqlType.is(LogicalTypeRoot.ARRAY)) {
      type = new ListType(resolveField(children.get(0), list.element()));
    } else if (type instanceof MapType map && sqlType.is(LogicalTypeRoot.MAP)) {
      type =
          new MapType(
              resolveField(children.get(0).copy(false), map.key()),
              resolveField(children.get(1), map.value()));
    } else {
      LogicalType expected = SqlTypes.toSqlType(type).getLogicalType();
      checkArgument(
          sqlType.copy(true).equals(expected),
          "Field '%s' is declared as %s; expected %s. Convert it with CAST in a computed column",
          field.name(),
          sqlType,
          expected);
    }
    return new Field(field.id(), field.name(), type, sqlType.isNullable());
  }

  @Override
  public ChangelogMode getChangelogMode() {
    return settings.isChangelog() ? ChangelogMode.all() : ChangelogMode.insertOnly();
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    DataType rowType = SqlTypes.toRowType(settings.columns());
    DataStructureConverter converter = context.createDataStructureConverter(rowType);
    return SourceProvider.of(
        new TableSource<RowData>(
            TableVersions.advanceToLoadedVersion(settings),
            context.createTypeInformation(rowType),
            classLoader -> {
              converter.open(RuntimeConverter.Context.create(classLoader));
              return row -> (RowData) requireNonNull(converter.toInternal(row));
            }));
  }

  @Override
  public boolean supportsNestedProjection() {
    return false;
  }

  @Override
  public void applyProjection(int[][] paths, DataType producedType) {
    List<Field> columns = settings.columns();
    settings =
        settings.withColumns(Arrays.stream(paths).map(path -> columns.get(path[0])).toList());
  }

  /** The filters only exclude files, so Flink still evaluates all of them. */
  @Override
  public Result applyFilters(List<ResolvedExpression> filters) {
    settings = settings.withFileFilter(SqlFilters.translateFilters(filters, settings.columns()));
    return Result.of(filters, filters);
  }

  @Override
  public DynamicTableSource copy() {
    return new SqlSource(settings);
  }

  @Override
  public String asSummaryString() {
    return "Tablelog";
  }
}
