package io.tablelog.spark.read;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.spark.sql.connector.read.streaming.Offset;
import org.jspecify.annotations.Nullable;

/**
 * A position in a table's stream, as Spark stores it in a checkpoint. Spark compares offsets as
 * text, so one that the first release wrote, with only the first three fields, must keep its text.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
final class StreamOffset extends Offset {
  /** The value of {@link #snapshotFileIndex} when all rows up to the version have been read. */
  static final int COMPLETE = -1;

  /** The value of {@link #version} before a stream has chosen its first version. */
  static final long UNSTARTED = -1;

  private static final ObjectMapper JSON = new ObjectMapper();

  @JsonProperty final long incarnation;
  @JsonProperty final long version;

  /** How many files of the initial snapshot have been read. */
  @JsonProperty final int snapshotFileIndex;

  @JsonProperty final @Nullable String tableId;

  /** The column whose lower bounds order the snapshot's files. If null, their paths do. */
  @JsonProperty final @Nullable Integer orderFieldId;

  /**
   * The version after which the micro-batch that ends here starts. Null if it reads the snapshot.
   */
  @JsonProperty final @Nullable Long afterVersion;

  @JsonCreator
  StreamOffset(
      @JsonProperty(value = "incarnation", required = true) long incarnation,
      @JsonProperty(value = "version", required = true) long version,
      @JsonProperty(value = "snapshotFileIndex", required = true) int snapshotFileIndex,
      @JsonProperty("tableId") @Nullable String tableId,
      @JsonProperty("orderFieldId") @Nullable Integer orderFieldId,
      @JsonProperty("afterVersion") @Nullable Long afterVersion) {
    this.incarnation = incarnation;
    this.version = version;
    this.snapshotFileIndex = snapshotFileIndex;
    this.tableId = tableId;
    this.orderFieldId = orderFieldId;
    this.afterVersion = afterVersion;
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
