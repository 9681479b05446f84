package io.tablelog.jobs;

import io.tablelog.client.Table;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The one stream of a table that needs no writer id, in any engine. A table cannot distinguish a
 * second stream from a first one that has lost its state, so it refuses both.
 *
 * <p>A start reserves nothing, because a stream may fail before it stores any state. Streams that
 * start concurrently all need batch 0 of {@link #WRITER_ID}, with different source ids, so only one
 * of them can commit.
 */
public final class DefaultStream {
  /** The writer id of a stream that starts without state and without a configured id. */
  public static final String WRITER_ID = "default-stream";

  private static final String HASH = "\\p{XDigit}{32}";
  private static final String UUID = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  /** The results of {@link #formatWriterId}, and the ids that earlier releases generated. */
  private static final Pattern DEFAULT_IDS =
      Pattern.compile(
          String.join(
              "|",
              WRITER_ID + "(#\\d+)?",
              "spark-" + UUID,
              "spark-(" + HASH + "|source(-\\p{XDigit}{16}){3})-\\d+",
              "flink-(run-)?(" + HASH + "/)?" + UUID + "(/" + HASH + ")?",
              "flink-" + HASH + "(-only-" + HASH + ")?"));

  private DefaultStream() {}

  /**
   * Returns the writer id for one of a stream's sinks on a table. {@code sinkIndex} starts at 0.
   */
  public static String formatWriterId(int sinkIndex) {
    return sinkIndex == 0 ? WRITER_ID : WRITER_ID + "#" + (sinkIndex + 1);
  }

  /** Returns the reason why {@code table} refuses a new stream without a writer id, if it does. */
  public static Optional<String> findRefusal(Table table) {
    return Stream.of(WRITER_ID, "spark-", "flink-")
        .flatMap(prefix -> table.listWriterIds(prefix).stream().sorted())
        .filter(DEFAULT_IDS.asMatchPredicate())
        .flatMap(writerId -> table.findLastBatch(writerId).stream())
        .findFirst()
        .map(
            last ->
                ("A job without writer-id has written to table %s from another checkpoint, up to version %d as writerId=%s, so this stream may"
                        + " write the same input again. To continue that job, use its latest checkpoint or savepoint. For another stream, or to"
                        + " write the input again, set a new writer-id")
                    .formatted(table.getName(), last.version(), last.batch().writerId()));
  }
}
