package io.tablelog.kafka;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The source id of a batch that leaves the choice of the next offset to the consumer group: {@code
 * reset[;group=OFFSET;batch=NUMBER]}.
 *
 * @param fallback present if Connect still had to delete an offset of the group
 */
record ResetMarker(Optional<Fallback> fallback) {
  private static final Pattern SOURCE_ID =
      Pattern.compile("reset(;group=(?<group>\\d+);batch=(?<batch>\\d+))?");

  /** While the group has {@code groupOffset}, the reset has failed, and the batch still applies. */
  record Fallback(long groupOffset, long batchNumber) {}

  static Optional<ResetMarker> parseSourceId(String sourceId) {
    Matcher matcher = SOURCE_ID.matcher(sourceId);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new ResetMarker(
            Optional.ofNullable(matcher.group("group"))
                .map(
                    offset ->
                        new Fallback(
                            Long.parseLong(offset), Long.parseLong(matcher.group("batch"))))));
  }

  String formatSourceId() {
    return "reset"
        + fallback
            .map(kept -> ";group=%s;batch=%s".formatted(kept.groupOffset(), kept.batchNumber()))
            .orElse("");
  }
}
