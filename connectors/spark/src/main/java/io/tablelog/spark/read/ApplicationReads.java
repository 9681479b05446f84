package io.tablelog.spark.read;

import com.google.common.collect.MapMaker;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.spark.session.TableVersion;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;

/**
 * For each application and table, the union of some scans, at the oldest of their versions. Spark's
 * RDD ids increase, so they order the first scan and the creation of an RDD.
 */
final class ApplicationReads {
  private static final int MAX_PREDICATE_COUNT = 100;

  private final Map<SparkContext, Map<String, ScanUnion>> applications =
      new MapMaker().weakKeys().makeMap();
  private final Map<RDD<?>, List<EarlierRead>> readsByRdd = new MapMaker().weakKeys().makeMap();

  void recordScan(SparkContext context, TableRead scan) {
    if (!scan.version().timeTravel()) {
      applications
          .computeIfAbsent(context, unused -> new ConcurrentHashMap<>())
          .computeIfAbsent(
              scan.version().resolveAddress(),
              address -> new ScanUnion(context.newRddId(), scan.version()))
          .addScan(scan.version(), scan.predicate());
    }
  }

  /** Returns a read for each table with a scan that precedes the creation of {@code rdd}. */
  List<EarlierRead> listReadsBefore(RDD<?> rdd) {
    return readsByRdd.computeIfAbsent(
        rdd,
        unused ->
            applications.getOrDefault(rdd.context(), Map.of()).values().stream()
                .filter(scans -> scans.firstRddId < rdd.id())
                .map(ScanUnion::createRead)
                .toList());
  }

  private static final class ScanUnion {
    private final int firstRddId;
    private final Set<Predicate> predicates = new LinkedHashSet<>();
    private TableVersion oldestVersion;
    private boolean readsAllRows;

    ScanUnion(int firstRddId, TableVersion version) {
      this.firstRddId = firstRddId;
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
}
