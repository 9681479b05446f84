package io.tablelog.kafka;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Reads the consumer's record, which Connect's subclass of {@link SinkRecord} retains for the
 * dead-letter queue. Connect's API has neither that record's bytes nor its leader epoch.
 */
final class OriginalRecords {
  /** The first two lead to the record since Connect 3.8, and the last one before. */
  private static final List<String> ACCESSOR_NAMES =
      List.of("context", "original", "originalRecord");

  private static final ClassValue<Optional<Method>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected Optional<Method> computeValue(Class<?> type) {
          return Arrays.stream(type.getMethods())
              .filter(method -> method.getParameterCount() == 0)
              .filter(method -> ACCESSOR_NAMES.contains(method.getName()))
              .findFirst();
        }
      };

  private OriginalRecords() {}

  static Optional<Integer> findLeaderEpoch(SinkRecord record) {
    return findOriginal(record).flatMap(ConsumerRecord::leaderEpoch);
  }

  /** Returns the timestamp that the broker has, which a transform may have replaced. */
  static Optional<Long> findTimestampMs(SinkRecord record) {
    return findOriginal(record).map(ConsumerRecord::timestamp);
  }

  /** Returns the serialized key or value that {@code getPart} selects, unless it is null. */
  static Optional<byte[]> findSerializedPart(
      SinkRecord record, Function<ConsumerRecord<?, ?>, Object> getPart) {
    return findOriginal(record)
        .map(getPart)
        .filter(byte[].class::isInstance)
        .map(byte[].class::cast);
  }

  /** Returns the size of the serialized key, value and headers that {@code record} retains. */
  static long countRetainedBytes(SinkRecord record) {
    ConsumerRecord<?, ?> original = findOriginal(record).orElse(null);
    if (original == null) {
      return 0;
    }
    long byteCount =
        (long) Math.max(0, original.serializedKeySize())
            + Math.max(0, original.serializedValueSize());
    for (Header header : original.headers()) {
      // The sink record has a converted copy of each header.
      byteCount +=
          2
              * (ConnectValues.estimateByteCount(header.key())
                  + ConnectValues.estimateByteCount(header.value()));
    }
    return byteCount;
  }

  private static Optional<ConsumerRecord<?, ?>> findOriginal(Object holder) {
    if (holder instanceof ConsumerRecord<?, ?> original) {
      return Optional.of(original);
    }
    return ACCESSORS
        .get(holder.getClass())
        .map(
            accessor -> {
              try {
                return accessor.invoke(holder);
              } catch (ReflectiveOperationException failure) {
                throw new ConnectException("Cannot call " + accessor, failure);
              }
            })
        .flatMap(OriginalRecords::findOriginal);
  }
}
