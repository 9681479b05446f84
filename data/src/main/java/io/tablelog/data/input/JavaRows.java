package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonEncoding;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.data.engine.Scalars;
import io.tablelog.data.engine.Session;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks Java rows and spools them to a JSON Lines file, so that they need not fit in memory. */
final class JavaRows {
  private static final JsonFactory JSON = new JsonFactory();

  private JavaRows() {}

  static InputFile writeRows(
      Session session, List<Field> fields, Iterable<? extends List<?>> rows) {
    checkArgument(
        !fields.isEmpty() && Set.copyOf(fields).size() == fields.size(),
        "The column names are empty or repeat a column");
    Path path = session.createDirectory().resolve("rows.jsonl");
    try (JsonGenerator output = JSON.createGenerator(path.toFile(), JsonEncoding.UTF8)) {
      long rowNumber = 0;
      for (List<?> row : rows) {
        writeRow(output, fields, row, ++rowNumber);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + path + ": " + e, e);
    }
    return new InputFile(
        "Input",
        path,
        JsonSyntax.createLayout(
            fields.stream().map(Field::name).toList(), "json", InputOptions.DEFAULT));
  }

  private static void writeRow(
      JsonGenerator output, List<Field> fields, List<?> row, long rowNumber) throws IOException {
    checkArgument(
        row.size() == fields.size(),
        "Input: row %s has %s values, expected %s",
        rowNumber,
        row.size(),
        fields.size());
    output.writeStartObject();
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      output.writeFieldName(field.name());
      try {
        writeValue(output, field.type(), row.get(index));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "Input: row %s, column '%s': %s".formatted(rowNumber, field.name(), e.getMessage()), e);
      }
    }
    output.writeEndObject();
    output.writeRaw('\n');
  }

  private static void writeValue(JsonGenerator output, Type type, @Nullable Object value)
      throws IOException {
    if (value == null) {
      output.writeNull();
    } else if (type instanceof ListType list && value instanceof Collection<?> elements) {
      output.writeStartArray();
      for (Object element : elements) {
        writeValue(output, list.element().type(), element);
      }
      output.writeEndArray();
    } else if ((type instanceof MapType || type instanceof StructType)
        && value instanceof Map<?, ?> entries) {
      output.writeStartObject();
      for (Map.Entry<?, ?> entry : entries.entrySet()) {
        writeEntry(output, type, entry);
      }
      output.writeEndObject();
    } else {
      output.writeString(formatScalar(type, value));
    }
  }

  private static void writeEntry(JsonGenerator output, Type type, Map.Entry<?, ?> entry)
      throws IOException {
    Object key = entry.getKey();
    checkArgument(key != null, "a key is null");
    if (type instanceof MapType map) {
      output.writeFieldName(formatScalar(map.key().type(), key));
      writeValue(output, map.value().type(), entry.getValue());
    } else {
      Optional<Field> member = Field.findByName(type.getChildren(), key.toString());
      checkArgument(member.isPresent(), "%s has no member '%s'", type, key);
      output.writeFieldName(member.get().name());
      writeValue(output, member.get().type(), entry.getValue());
    }
  }

  private static String formatScalar(Type type, Object object) {
    Value value = Value.of(type, object);
    if (type.isFloatingPoint() && (object instanceof Double || object instanceof Float)) {
      // A Value does not keep the sign of zero.
      return Double.toString(((Number) object).doubleValue());
    }
    String text = Scalars.formatValue(value, type);
    checkArgument(
        type != PrimitiveType.STRING || object instanceof Value || text.equals(object.toString()),
        "the string has an unpaired surrogate");
    return text;
  }
}
