package io.tablelog.spark.write;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;

/**
 * The sink's file in a streaming query's checkpoint.
 *
 * @param firstEpoch the first micro-batch that the query commits under {@code writerId}
 */
record SinkCheckpoint(String writerId, long firstEpoch) {
  private static final ObjectMapper JSON = new ObjectMapper();

  static Optional<SinkCheckpoint> readFile(StreamExecution query) {
    CheckpointFileManager files = createFileManager(query);
    if (!files.exists(getPath(query))) {
      return Optional.empty();
    }
    try (InputStream input = files.open(getPath(query))) {
      return Optional.of(JSON.readValue(input, SinkCheckpoint.class));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + getPath(query), e);
    }
  }

  void writeFile(StreamExecution query) {
    var output = createFileManager(query).createAtomic(getPath(query), true);
    try {
      output.write(JSON.writeValueAsBytes(this));
      output.close();
    } catch (IOException e) {
      output.cancel();
      throw new UncheckedIOException("Cannot write " + getPath(query), e);
    }
  }

  private static Path getPath(StreamExecution query) {
    return new Path(query.resolvedCheckpointRoot(), "tablelog-sink");
  }

  private static CheckpointFileManager createFileManager(StreamExecution query) {
    return CheckpointFileManager.create(
        getPath(query), query.sparkSession().sessionState().newHadoopConf());
  }
}
