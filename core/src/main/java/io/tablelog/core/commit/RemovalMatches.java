package io.tablelog.core.commit;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.head.StatisticsResolver;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tests the predicates of reservations on a request's removed files, whose descriptions omit the
 * statistics that their own transaction did not filter on. Thread-safe.
 */
final class RemovalMatches {
  private final Iterable<DataFile> removed;
  private final Map<BoundPredicate, Boolean> resolvedMatches = new ConcurrentHashMap<>();

  RemovalMatches(ChangedFiles files) {
    this.removed = files.getRemoved();
  }

  /** Omitted statistics match until {@link #resolveMatch} has loaded them. */
  boolean mayMatch(BoundPredicate predicate) {
    Boolean resolved = resolvedMatches.isEmpty() ? null : resolvedMatches.get(predicate);
    return resolved != null ? resolved : Iterables.any(removed, predicate::mayMatch);
  }

  /** Returns whether {@code predicate} matches only files that omit some of its statistics. */
  boolean isUndecided(BoundPredicate predicate) {
    StatisticsSelection statistics = StatisticsSelection.of(predicate.getFieldIds());
    Iterable<DataFile> matches = Iterables.filter(removed, predicate::mayMatch);
    return !Iterables.isEmpty(matches)
        && !resolvedMatches.containsKey(predicate)
        && Iterables.all(matches, statistics::isOmittedFrom);
  }

  CompletableFuture<Void> resolveMatch(
      BoundPredicate predicate, StatisticsResolver resolver, long readVersion) {
    return resolver
        .loadStatistics(
            ImmutableList.copyOf(Iterables.filter(removed, predicate::mayMatch)),
            StatisticsSelection.of(predicate.getFieldIds()),
            readVersion)
        .thenAccept(
            files -> resolvedMatches.put(predicate, Iterables.any(files, predicate::mayMatch)));
  }
}
