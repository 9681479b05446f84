import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.google.common.base.Throwables;
import io.trino.Session;
import io.trino.plugin.iceberg.IcebergPlugin;
import io.trino.spi.type.TimeZoneKey;
import io.trino.testing.MaterializedRow;
import io.trino.testing.DistributedQueryRunner;
import io.trino.testing.TestingSession;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.temporal.Temporal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs each line of stdin in an embedded Trino, and prints a line of JSON with its rows or its
 * error. The argument is the URI of the Iceberg catalog.
 */
public final class TrinoShell {
  public static void main(String[] arguments) throws Exception {
    // Trino redirects System.out to its log.
    PrintStream output =
        new PrintStream(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);
    ObjectMapper mapper =
        new ObjectMapper()
            .registerModule(
                new SimpleModule().addSerializer(Temporal.class, ToStringSerializer.instance));
    Session session =
        TestingSession.testSessionBuilder()
            .setCatalog("tablelog")
            .setSchema("default")
            .setTimeZoneKey(TimeZoneKey.UTC_KEY)
            .build();
    try (DistributedQueryRunner trino = DistributedQueryRunner.builder(session).setWorkerCount(0).build()) {
      trino.installPlugin(new IcebergPlugin());
      trino.createCatalog("tablelog", "iceberg", createProperties(arguments[0]));
      trino.createCatalog("format3", "iceberg", createProperties(arguments[0] + "-v3"));
      Map<String, String> declaring = new LinkedHashMap<>(createProperties(arguments[0]));
      declaring.put("iceberg.rest-catalog.http-headers", "X-Tablelog-Reader: shared-deletes");
      trino.createCatalog("shared", "iceberg", declaring);
      BufferedReader input =
          new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
      for (String sql = input.readLine(); sql != null; sql = input.readLine()) {
        Map<String, Object> result;
        try {
          result = Map.of("rows", convertValue(trino.execute(sql).getMaterializedRows()));
        } catch (RuntimeException failure) {
          failure.printStackTrace();
          result = Map.of("error", failure + ": " + Throwables.getRootCause(failure));
        }
        output.println(mapper.writeValueAsString(result));
      }
    }
  }

  private static Map<String, String> createProperties(String uri) {
    return Map.of(
        "iceberg.catalog.type", "rest",
        "iceberg.rest-catalog.uri", uri,
        "fs.s3.enabled", "true",
        "s3.endpoint", System.getenv("AWS_ENDPOINT_URL"),
        "s3.region", System.getenv("AWS_REGION"),
        "s3.path-style-access", "true");
  }

  /** Replaces each row with the list of its fields. */
  private static Object convertValue(Object value) {
    return switch (value) {
      case MaterializedRow row -> convertValue(row.getFields());
      case List<?> list -> list.stream().map(TrinoShell::convertValue).toList();
      case Map<?, ?> map -> {
        Map<Object, Object> entries = new LinkedHashMap<>();
        map.forEach((key, entry) -> entries.put(key, convertValue(entry)));
        yield entries;
      }
      case null, default -> value;
    };
  }
}
