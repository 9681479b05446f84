package io.tablelog.core.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The object with which a writer asks a busy server to leave a sequence free. It may be stale,
 * wrong or missing.
 *
 * @param sequence the object to which the writer lost
 * @param pause how long the writer needs to create an object
 */
public record YieldRequest(long sequence, Duration pause) {
  private static final String KEY = "log_yield";

  /** Returns the request, or empty if it is missing or malformed. */
  public static CompletableFuture<Optional<YieldRequest>> readRequest(ObjectStore store) {
    return store
        .getObject(KEY)
        .thenApply(stored -> stored.flatMap(object -> parseRequest(object.bytes())));
  }

  /** Replaces any earlier request. */
  public CompletableFuture<Void> writeRequest(ObjectStore store) {
    return store.putObject(KEY, (sequence + " " + pause.toMillis()).getBytes(US_ASCII));
  }

  private static Optional<YieldRequest> parseRequest(byte[] bytes) {
    List<String> fields = Splitter.on(' ').splitToList(new String(bytes, US_ASCII));
    if (fields.size() != 2) {
      return Optional.empty();
    }
    Long sequence = Longs.tryParse(fields.get(0));
    Long pauseMs = Longs.tryParse(fields.get(1));
    return sequence == null || pauseMs == null || pauseMs <= 0
        ? Optional.empty()
        : Optional.of(new YieldRequest(sequence, Duration.ofMillis(pauseMs)));
  }
}
