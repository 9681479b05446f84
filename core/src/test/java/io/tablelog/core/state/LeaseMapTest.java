package io.tablelog.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.format.Lease;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class LeaseMapTest {
  private static final int MAX_ID = 40;

  private final Random random = new Random(1);
  private final SortedMap<Long, Lease> expected = new TreeMap<>();

  @Test
  void equalsASortedMapAfterRandomChanges() {
    LeaseMap leases = LeaseMap.EMPTY;
    for (int step = 0; step < 500; step++) {
      LeaseMap base = leases;
      List<Lease> baseLeases = List.copyOf(expected.values());
      leases = applyRandomChanges(base);

      assertThat(base.values()).containsExactlyElementsOf(baseLeases);
      assertThat(leases).containsExactlyEntriesOf(expected);
      assertThat(leases.getDigest())
          .isEqualTo(
              expected.values().stream()
                  .map(StateDigest::hashMessage)
                  .reduce(StateDigest.ZERO, StateDigest::addDigest));
      assertThat(new LeaseMap.Builder(leases).listReservingLeases())
          .isEqualTo(expected.values().stream().filter(Lease::hasReservation).toList());
    }
  }

  private LeaseMap applyRandomChanges(LeaseMap base) {
    LeaseMap.Builder builder = new LeaseMap.Builder(base);
    for (int changeCount = random.nextInt(20); changeCount > 0; changeCount--) {
      long id = random.nextLong(MAX_ID);
      if (random.nextInt(3) == 0) {
        builder.removeLease(id);
        expected.remove(id);
      } else {
        Lease.Builder lease = Lease.newBuilder().setId(id).setRenewalCount(random.nextInt(100));
        if (random.nextBoolean()) {
          lease.getReservationBuilder().setDurationMs(1);
        }
        builder.putLease(lease.build());
        expected.put(id, lease.build());
      }
      long searchedId = random.nextLong(MAX_ID);
      assertThat(builder.findLease(searchedId)).isEqualTo(expected.get(searchedId));
    }
    return builder.build();
  }
}
