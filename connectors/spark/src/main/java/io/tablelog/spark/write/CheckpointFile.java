package io.tablelog.spark.write;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;

/** A JSON file that the connector keeps in the root of a streaming query's checkpoint. */
record CheckpointFile<T>(String name, Class<T> contentType) {
  private static final ObjectMapper JSON = new ObjectMapper();

  Optional<T> readContent(StreamExecution query) {
    CheckpointFileManager files = createFileManager(query);
    if (!files.exists(getPath(query))) {
      return Optional.empty();
    }
    try (InputStream input = files.open(getPath(query))) {
      return Optional.of(JSON.readValue(input, contentType));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + getPath(query), e);
    }
  }

  /** Fails if the file exists and {@code overwrites} is false. */
  void writeContent(StreamExecution query, T content, boolean overwrites) {
    var output = createFileManager(query).createAtomic(getPath(query), overwrites);
    try {
      output.write(JSON.writeValueAsBytes(content));
      output.close();
    } catch (IOException e) {
      output.cancel();
      throw new UncheckedIOException("Cannot write " + getPath(query), e);
    }
  }

  private Path getPath(StreamExecution query) {
    return new Path(query.resolvedCheckpointRoot(), name);
  }

  private CheckpointFileManager createFileManager(StreamExecution query) {
    return CheckpointFileManager.create(
        getPath(query), query.sparkSession().sessionState().newHadoopConf());
  }
}
