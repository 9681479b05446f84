package io.tablelog.spark.read;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.spark.sql.connector.read.streaming.Offset;

/** A position in a table's stream, as Spark stores it in a checkpoint. */
final class StreamOffset extends Offset {
  /** The value of {@link #snapshotFileIndex} when all rows up to the version have been read. */
  static final int COMPLETE = -1;

  /** The value of {@link #version} before a stream has chosen its first version. */
  static final long UNSTARTED = -1;

  private static final ObjectMapper JSON = new ObjectMapper();

  @JsonProperty final long incarnation;
  @JsonProperty final long version;

  /** How many files of the initial snapshot, in path order, have been read. */
  @JsonProperty final int snapshotFileIndex;

  @JsonCreator
  StreamOffset(
      @JsonProperty(value = "incarnation", required = true) long incarnation,
      @JsonProperty(value = "version", required = true) long version,
      @JsonProperty(value = "snapshotFileIndex", required = true) int snapshotFileIndex) {
    this.incarnation = incarnation;
    this.version = version;
    this.snapshotFileIndex = snapshotFileIndex;
  }

  static StreamOffset parseJson(String json) {
    try {
      return JSON.readValue(json, StreamOffset.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "The checkpoint has an invalid Tablelog offset: " + json, e);
    }
  }

  @Override
  public String json() {
    return JSON.valueToTree(this).toString();
  }
}
