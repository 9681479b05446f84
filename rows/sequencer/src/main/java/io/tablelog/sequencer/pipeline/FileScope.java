package io.tablelog.sequencer.pipeline;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.Partition;
import java.util.Set;

/** The files that an operation reads. Each is live in one of its regions. */
public final class FileScope {
  final Set<Partition> regions;
  final Predicate sharedRegion;
  final BoundPredicate predicate;

  /**
   * @param regions values of some partition fields, which together match all rows that are read.
   *     The pipeline scans a region once, and then follows it.
   * @param sharedRegion matches further rows that every scope of the definition reads
   */
  public FileScope(Set<Partition> regions, Predicate sharedRegion, BoundPredicate predicate) {
    this.regions = regions;
    this.sharedRegion = sharedRegion;
    this.predicate = predicate;
  }
}
