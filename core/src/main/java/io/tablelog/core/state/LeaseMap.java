package io.tablelog.core.state;

import com.google.common.collect.Iterators;
import io.tablelog.core.format.Lease;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The open leases by ascending id, with their digest. Each log object derives a new map, so the
 * leases are in arrays: those that it leaves unchanged cost only a block copy. Immutable.
 */
final class LeaseMap extends AbstractMap<Long, Lease> {
  static final LeaseMap EMPTY = new LeaseMap(new long[0], new Item[0], StateDigest.ZERO, List.of());

  private record Item(Lease lease, StateDigest digest) {}

  private final long[] ids;
  private final Item[] items;
  private final StateDigest digest;
  private final List<Lease> reservingLeases;

  private LeaseMap(long[] ids, Item[] items, StateDigest digest, List<Lease> reservingLeases) {
    this.ids = ids;
    this.items = items;
    this.digest = digest;
    this.reservingLeases = reservingLeases;
  }

  StateDigest getDigest() {
    return digest;
  }

  @Override
  public @Nullable Lease get(@Nullable Object key) {
    int index = key instanceof Long id ? Arrays.binarySearch(ids, id) : -1;
    return index < 0 ? null : items[index].lease();
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return get(key) != null;
  }

  @Override
  public Set<Entry<Long, Lease>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<Long, Lease>> iterator() {
        return Iterators.transform(
            Iterators.forArray(items), item -> Map.entry(item.lease().getId(), item.lease()));
      }

      @Override
      public int size() {
        return ids.length;
      }
    };
  }

  /** Collects changes to a map. Not thread-safe. */
  static final class Builder {
    private final LeaseMap base;

    /** An empty value removes the lease. */
    private final Map<Long, Optional<Lease>> changes = new HashMap<>();

    private final SortedMap<Long, Lease> reservingLeases = new TreeMap<>();

    Builder(LeaseMap base) {
      this.base = base;
      base.reservingLeases.forEach(lease -> reservingLeases.put(lease.getId(), lease));
    }

    @Nullable Lease findLease(long id) {
      Optional<Lease> change = changes.get(id);
      return change == null ? base.get(id) : change.orElse(null);
    }

    List<Lease> listReservingLeases() {
      return List.copyOf(reservingLeases.values());
    }

    void putLease(Lease lease) {
      changes.put(lease.getId(), Optional.of(lease));
      if (lease.hasReservation() || lease.hasRewriteReservation()) {
        reservingLeases.put(lease.getId(), lease);
      } else {
        reservingLeases.remove(lease.getId());
      }
    }

    void removeLease(long id) {
      changes.put(id, Optional.empty());
      reservingLeases.remove(id);
    }

    LeaseMap build() {
      long[] ids = new long[base.ids.length + changes.size()];
      Item[] items = new Item[ids.length];
      StateDigest digest = base.digest;
      int count = 0;
      int baseIndex = 0;
      for (long id : changes.keySet().stream().mapToLong(Long::longValue).sorted().toArray()) {
        int foundIndex = Arrays.binarySearch(base.ids, baseIndex, base.ids.length, id);
        int endIndex = foundIndex < 0 ? -foundIndex - 1 : foundIndex;
        count += copyRange(baseIndex, endIndex, ids, items, count);
        baseIndex = endIndex;
        if (foundIndex >= 0) {
          digest = digest.subtractDigest(base.items[baseIndex++].digest());
        }
        Lease lease = findLease(id);
        if (lease != null) {
          ids[count] = id;
          items[count] = new Item(lease, StateDigest.hashMessage(lease));
          digest = digest.addDigest(items[count++].digest());
        }
      }
      count += copyRange(baseIndex, base.ids.length, ids, items, count);
      return new LeaseMap(
          Arrays.copyOf(ids, count), Arrays.copyOf(items, count), digest, listReservingLeases());
    }

    /** Copies a range of the base to {@code targetIndex}, and returns its length. */
    private int copyRange(int startIndex, int endIndex, long[] ids, Item[] items, int targetIndex) {
      System.arraycopy(base.ids, startIndex, ids, targetIndex, endIndex - startIndex);
      System.arraycopy(base.items, startIndex, items, targetIndex, endIndex - startIndex);
      return endIndex - startIndex;
    }
  }
}
