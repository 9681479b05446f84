package io.tablelog.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.simulator.replica.Ballot;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import org.junit.jupiter.api.Test;

class ValueTest {
  private static final byte[] METADATA = {1};
  private static final long TAG = 42;

  @Test
  void findsTaggedWriteBehindLaterWrites() {
    Value tagged = Value.INITIAL.withTaggedContent(TAG, METADATA, Entry.NO_BYTES);
    Value latest = appendWrites(tagged, 5);

    assertThat(latest.hasTaggedWrite(TAG, 0)).isTrue();
    assertThat(latest.hasTaggedWrite(TAG, 1)).isFalse();
    assertThat(latest.derivesFrom(tagged)).isTrue();
    assertThat(appendWrites(Value.INITIAL, 5).derivesFrom(tagged)).isFalse();
  }

  @Test
  void reportsUnknownOutcomeBeyondRetainedWriteIds() {
    Value tagged = appendWrites(Value.INITIAL, 1).withTaggedContent(TAG, METADATA, Entry.NO_BYTES);
    Value latest = appendWrites(tagged, 32);

    assertThatThrownBy(() -> latest.derivesFrom(tagged))
        .isInstanceOf(UnknownOutcomeException.class);
    assertThatThrownBy(() -> latest.hasTaggedWrite(TAG, 1))
        .isInstanceOf(UnknownOutcomeException.class);
  }

  private static Value appendWrites(Value start, int count) {
    Value value = start;
    for (int index = 0; index < count; index++) {
      value = Value.decodeEntry(value.withDeletion(1).encodeEntry(Key.MIN, Ballot.ZERO));
    }
    return value;
  }
}
