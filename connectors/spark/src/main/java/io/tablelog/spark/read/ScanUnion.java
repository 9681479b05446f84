package io.tablelog.spark.read;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.spark.session.TableVersion;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The union of some scans of one table, at the oldest of their versions. Thread-safe. */
final class ScanUnion {
  private static final int MAX_PREDICATE_COUNT = 100;

  private final Set<Predicate> predicates = new LinkedHashSet<>();
  private TableVersion oldestVersion;
  private boolean readsAllRows;

  ScanUnion(TableVersion version) {
    this.oldestVersion = version;
  }

  synchronized void addScan(TableVersion version, Predicate predicate) {
    readsAllRows |=
        predicates.size() == MAX_PREDICATE_COUNT
            || !version.getCommittedSchema().equals(oldestVersion.getCommittedSchema());
    if (!readsAllRows) {
      predicates.add(predicate);
    }
    if (version.snapshot().getVersion() < oldestVersion.snapshot().getVersion()) {
      oldestVersion = version;
    }
  }

  synchronized EarlierRead createRead() {
    Predicate predicate =
        readsAllRows ? Predicates.alwaysTrue() : Predicates.or(List.copyOf(predicates));
    return new EarlierRead(new TableRead(oldestVersion, predicate, false), false);
  }
}
