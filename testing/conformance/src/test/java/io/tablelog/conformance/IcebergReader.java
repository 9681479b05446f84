package io.tablelog.conformance;

import com.google.common.collect.Streams;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericDeleteFilter;
import org.apache.iceberg.data.IdentityPartitionConverters;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.PartitionUtil;

/** Iceberg's Java reader on the REST catalog. */
record IcebergReader(RESTCatalog catalog) implements TableReader {
  @Override
  public List<List<Object>> readRows(Table table) {
    return readRows(table, Expressions.alwaysTrue());
  }

  List<List<Object>> readRows(Table table, Expression filter) {
    List<Field> columns = Engines.getColumns(table);
    org.apache.iceberg.Table loaded = loadTable(table);
    Evaluator evaluator = new Evaluator(loaded.schema().asStruct(), filter);
    InternalRecordWrapper wrapper = new InternalRecordWrapper(loaded.schema().asStruct());
    List<List<Object>> rows = new ArrayList<>();
    try (CloseableIterable<FileScanTask> tasks = loaded.newScan().filter(filter).planFiles()) {
      for (FileScanTask task : tasks) {
        try (CloseableIterable<Record> records = openFile(loaded, task)) {
          Streams.stream(records)
              .filter(record -> evaluator.eval(wrapper.wrap(record)))
              .forEach(record -> rows.add(decodeRow(columns, record)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rows;
  }

  org.apache.iceberg.Table loadTable(Table table) {
    return catalog.loadTable(TableIdentifier.of("default", table.getName()));
  }

  /** Reads as Iceberg's connectors do. IcebergGenerics ignores the table's name mapping. */
  static CloseableIterable<Record> openFile(org.apache.iceberg.Table table, FileScanTask task) {
    Map<Integer, ?> constants =
        PartitionUtil.constantsMap(task, IdentityPartitionConverters::convertConstant);
    GenericDeleteFilter deletes =
        new GenericDeleteFilter(table.io(), task, table.schema(), table.schema());
    // If the file has deleted rows, this schema also has the row's position as its last column.
    Schema schema = deletes.requiredSchema();
    return deletes.filter(
        Parquet.read(table.io().newInputFile(task.file()))
            .project(schema)
            .withNameMapping(
                NameMappingParser.fromJson(
                    table.properties().get(TableProperties.DEFAULT_NAME_MAPPING)))
            .filter(task.residual())
            .createReaderFunc(
                stored -> GenericParquetReaders.buildReader(schema, stored, constants))
            .build());
  }

  private static List<Object> decodeRow(List<Field> fields, Record record) {
    return Rows.mapFields(
        fields, index -> decodeValue(fields.get(index).type(), record.get(index)));
  }

  private static Object decodeValue(Type type, Object value) {
    if (value instanceof List<?> elements) {
      return Rows.mapElements((ListType) type, elements, IcebergReader::decodeValue);
    } else if (value instanceof Map<?, ?> entries) {
      return Rows.mapEntries((MapType) type, entries, IcebergReader::decodeValue);
    } else if (value instanceof Record struct) {
      return Rows.createStruct(type.getChildren(), decodeRow(type.getChildren(), struct));
    }
    // Iceberg chooses a timestamp's class by the file's annotation. Both classes stand for UTC.
    if (value instanceof OffsetDateTime time) {
      return type == PrimitiveType.TIMESTAMP ? time.toInstant() : time.toLocalDateTime();
    } else if (value instanceof LocalDateTime time && type == PrimitiveType.TIMESTAMP) {
      return time.toInstant(ZoneOffset.UTC);
    }
    return value instanceof ByteBuffer bytes ? ByteBuffers.toByteArray(bytes) : value;
  }

  @Override
  public String toString() {
    return "Iceberg";
  }
}
