package io.tablelog.core.state;

import com.google.common.hash.Hashing;
import com.google.protobuf.MessageLite;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.TableHeader;
import java.util.Collection;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** The header and the open leases: all state that needs no I/O. Immutable. */
public final class ControlState {
  /** The state before the first log object. */
  public static final ControlState EMPTY =
      new ControlState(TableHeader.getDefaultInstance(), new TreeMap<>(), 0);

  private final TableHeader header;
  private final SortedMap<Long, Lease> leases;
  private final long leaseDigest;

  ControlState(TableHeader header, SortedMap<Long, Lease> leases, long leaseDigest) {
    this.header = header;
    this.leases = leases;
    this.leaseDigest = leaseDigest;
  }

  /** Returns the state that a checkpoint holds. */
  public static ControlState restoreState(TableHeader header, Collection<Lease> leases) {
    SortedMap<Long, Lease> leasesById = new TreeMap<>();
    leases.forEach(lease -> leasesById.put(lease.getId(), lease));
    return new ControlState(
        header, leasesById, leases.stream().mapToLong(ControlState::hashMessage).sum());
  }

  public TableHeader getHeader() {
    return header;
  }

  /** Returns the open leases by id. */
  public SortedMap<Long, Lease> getLeases() {
    return Collections.unmodifiableSortedMap(leases);
  }

  /** Returns the digest of all state. The header covers the files and the batches. */
  public long computeDigest() {
    return hashMessage(header) + leaseDigest;
  }

  long getLeaseDigest() {
    return leaseDigest;
  }

  static long hashMessage(MessageLite message) {
    return Hashing.murmur3_128().hashBytes(message.toByteArray()).asLong();
  }
}
