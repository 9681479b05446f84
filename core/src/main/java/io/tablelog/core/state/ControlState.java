package io.tablelog.core.state;

import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.TableFormats;
import java.util.Collection;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** The header and the open leases: all state that needs no I/O. Immutable. */
public final class ControlState {
  /** The state before the first log object. */
  public static final ControlState EMPTY =
      new ControlState(TableHeader.getDefaultInstance(), new TreeMap<>(), StateDigest.ZERO);

  private final TableHeader header;
  private final SortedMap<Long, Lease> leases;
  private final StateDigest leaseDigest;

  ControlState(TableHeader header, SortedMap<Long, Lease> leases, StateDigest leaseDigest) {
    this.header = header;
    this.leases = leases;
    this.leaseDigest = leaseDigest;
  }

  /** Returns the state that a checkpoint holds. */
  public static ControlState restoreState(TableHeader header, Collection<Lease> leases) {
    SortedMap<Long, Lease> leasesById = new TreeMap<>();
    leases.forEach(lease -> leasesById.put(lease.getId(), lease));
    return new ControlState(
        header,
        leasesById,
        leases.stream()
            .map(StateDigest::hashMessage)
            .reduce(StateDigest.ZERO, StateDigest::addDigest));
  }

  public TableHeader getHeader() {
    return header;
  }

  /** Returns the open leases by id. */
  public SortedMap<Long, Lease> getLeases() {
    return Collections.unmodifiableSortedMap(leases);
  }

  /**
   * Returns whether this is the state that {@code object} describes. A process that lacks a writer
   * feature does not maintain that feature's state, and so cannot check it.
   */
  public boolean matchesDigests(LogObject object) {
    StateDigest digest = computeDigest();
    return digest.readerDigest() == object.getStateDigest()
        && (digest.writerDigest() == object.getWriterStateDigest()
            || !TableFormats.canWrite(TableFormats.CAPABILITIES, header.getFormat()));
  }

  /** Returns the digests of all state. The header covers the files and the batches. */
  public StateDigest computeDigest() {
    return StateDigest.hashMessage(header).addDigest(leaseDigest);
  }

  StateDigest getLeaseDigest() {
    return leaseDigest;
  }
}
