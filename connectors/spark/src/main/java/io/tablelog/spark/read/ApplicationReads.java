package io.tablelog.spark.read;

import com.google.common.collect.MapMaker;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;

/**
 * For each application and table, the union of some scans, at the oldest of their versions. Spark's
 * RDD ids increase, so they order the first scan and the creation of an RDD.
 */
final class ApplicationReads {
  private final Map<SparkContext, Map<String, TableScans>> applications =
      new MapMaker().weakKeys().makeMap();
  private final Map<RDD<?>, List<EarlierRead>> readsByRdd = new MapMaker().weakKeys().makeMap();

  void recordScan(SparkContext context, TableRead scan) {
    if (!scan.version().timeTravel()) {
      applications
          .computeIfAbsent(context, unused -> new ConcurrentHashMap<>())
          .computeIfAbsent(
              scan.version().resolveAddress(),
              address -> new TableScans(context.newRddId(), new ScanUnion(scan.version())))
          .union()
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
                .map(scans -> scans.union().createRead())
                .toList());
  }

  private record TableScans(int firstRddId, ScanUnion union) {}
}
