package io.tablelog.cli.framework;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.tablelog.client.Committed;
import java.nio.file.Path;
import java.time.temporal.Temporal;

/** The JSON conventions of the command line: snake_case names, plain paths and ISO 8601 times. */
public final class Json {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .addModule(
              new SimpleModule()
                  .addSerializer(Path.class, ToStringSerializer.instance)
                  .addSerializer(Temporal.class, ToStringSerializer.instance))
          .addMixIn(Committed.class, CommitWithoutChanges.class)
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          // After a failure, a partial result must not look like a complete one.
          .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT, StreamWriteFeature.AUTO_CLOSE_TARGET)
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
          .build();

  /** No command that prints a plain commit applies a change batch. */
  @JsonIgnoreProperties({"ignoredRowCount", "ignored_row_count"})
  private interface CommitWithoutChanges {}

  private Json() {}
}
