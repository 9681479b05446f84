package io.tablelog.jobs.feed;

import java.io.Serializable;
import java.time.Instant;
import java.util.List;

/**
 * A part of one side of a commit's {@link RowDelta}, which a {@link ChangeSplitReader} reads
 * independently of all other splits.
 *
 * @param isBefore whether the split has deletes and preimages, instead of inserts and postimages
 * @param files the rows of this split
 * @param counterparts the whole other side of the delta, of which only the lineage is read
 */
public record ChangeSplit(
    long version,
    Instant timestamp,
    boolean isBefore,
    List<FileRows> files,
    List<FileRows> counterparts)
    implements Serializable {
  public ChangeSplit {
    files = List.copyOf(files);
    counterparts = List.copyOf(counterparts);
  }
}
