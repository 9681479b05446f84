package io.tablelog.conformance;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.cli.Main;
import io.tablelog.client.Table;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The {@code tablelog} command, with JSON Lines as input and JSON as output. */
record CommandLine(Path warehouse) implements TableWriter, SqlReader {
  private static final HexFormat BINARY_FORMAT = HexFormat.of().withPrefix("\\x");
  private static final JsonMapper JSON = new JsonMapper();

  @Override
  public void appendRows(Table table, List<List<Object>> rows) throws IOException {
    List<Field> columns = Engines.getColumns(table);
    List<String> lines = new ArrayList<>();
    for (List<Object> row : rows) {
      lines.add(
          JSON.writer()
              .with(JsonWriteFeature.ESCAPE_NON_ASCII)
              .writeValueAsString(encodeValue(Rows.createStruct(columns, row))));
    }
    Path input = Files.write(Files.createTempFile(warehouse.getParent(), "rows", ".jsonl"), lines);
    runCommand("append", table.getName(), input.toString(), "--no-batch-id");
  }

  private static Object encodeValue(Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(CommandLine::encodeValue).toList();
    } else if (value instanceof Map<?, ?> map) {
      Map<String, Object> entries = new LinkedHashMap<>();
      map.forEach((key, entry) -> entries.put(encodeValue(key).toString(), encodeValue(entry)));
      return entries;
    } else if (value instanceof byte[] bytes) {
      return BINARY_FORMAT.formatHex(bytes);
    }
    return value instanceof Temporal ? value.toString() : value;
  }

  @Override
  public List<List<Object>> runQuery(String sql, List<Field> columns) {
    try (JsonParser parser = JSON.createParser(runCommand("query", sql, "--json"))) {
      List<List<Object>> rows = new ArrayList<>();
      parser.nextToken();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        rows.add(
            new ArrayList<>(((Map<?, ?>) parseValue(new StructType(columns), parser)).values()));
      }
      return rows;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads tokens, because a JSON tree would round decimals or drop the sign of a zero. */
  private static Object parseValue(Type type, JsonParser parser) throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return null;
    } else if (!type.isNested()) {
      return parseScalar(type, parser.getText());
    } else if (type instanceof ListType list) {
      List<Object> elements = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(parseValue(list.element().type(), parser));
      }
      return elements;
    }
    Map<Object, Object> entries = new LinkedHashMap<>();
    while (parser.nextValue() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      if (type instanceof MapType map) {
        entries.put(parseScalar(map.key().type(), name), parseValue(map.value().type(), parser));
      } else {
        entries.put(
            name,
            parseValue(Field.findByName(type.getChildren(), name).orElseThrow().type(), parser));
      }
    }
    return entries;
  }

  private static Object parseScalar(Type type, String text) {
    if (!(type instanceof PrimitiveType primitive)) {
      return new BigDecimal(text).setScale(((DecimalType) type).scale());
    }
    return switch (primitive) {
      case BOOLEAN -> Boolean.valueOf(text);
      case INT -> Integer.valueOf(text);
      case BIGINT -> Long.valueOf(text);
      case FLOAT -> Float.valueOf(text);
      case DOUBLE -> Double.valueOf(text);
      case STRING -> text;
      case BINARY -> BINARY_FORMAT.parseHex(text);
      case DATE -> LocalDate.parse(text);
      case TIMESTAMP -> Instant.parse(text);
      case TIMESTAMP_NTZ -> LocalDateTime.parse(text);
    };
  }

  @CanIgnoreReturnValue
  String runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.runCommandLine(
            List.of(arguments),
            Map.of("TABLELOG_WAREHOUSE", warehouse.toString()),
            output,
            errorOutput);
    checkArgument(exitCode != 2, "%s", errorOutput);
    checkState(exitCode == 0, "Exit code %s: %s", exitCode, errorOutput);
    return output.toString();
  }

  @Override
  public String toString() {
    return "command line";
  }
}
