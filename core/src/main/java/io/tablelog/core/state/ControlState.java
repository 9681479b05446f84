package io.tablelog.core.state;

import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.TableFormats;
import java.util.Collection;
import java.util.Map;

/** The header and the open leases: all state that needs no I/O. Immutable. */
public final class ControlState {
  /** The state before the first log object. */
  public static final ControlState EMPTY =
      new ControlState(TableHeader.getDefaultInstance(), LeaseMap.EMPTY);

  private final TableHeader header;
  private final LeaseMap leases;

  ControlState(TableHeader header, LeaseMap leases) {
    this.header = header;
    this.leases = leases;
  }

  /** Returns the state that a checkpoint holds. */
  public static ControlState restoreState(TableHeader header, Collection<Lease> leases) {
    LeaseMap.Builder restored = new LeaseMap.Builder(LeaseMap.EMPTY);
    leases.forEach(restored::putLease);
    return new ControlState(header, restored.build());
  }

  public TableHeader getHeader() {
    return header;
  }

  /** Returns the open leases by ascending id. */
  public Map<Long, Lease> getLeases() {
    return leases;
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
    return StateDigest.hashMessage(header).addDigest(leases.getDigest());
  }

  LeaseMap.Builder editLeases() {
    return new LeaseMap.Builder(leases);
  }
}
