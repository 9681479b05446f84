package io.tablelog.spark.read;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.MapMaker;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.TableVersion;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReturnAnswer;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import scala.collection.immutable.Seq;

/**
 * The union of one session's scans of one table, at the oldest of their versions, and the session's
 * commits to it. Spark's RDD ids increase, so they order these events and the creation of an RDD.
 * Past its limits, this summary causes more conflicts, never fewer.
 */
public final class SessionReads {
  private static final int MAX_PREDICATE_COUNT = 100;
  private static final int MAX_COMMIT_COUNT = 10_000;
  private static final Map<SparkSession, Map<String, SessionReads>> SESSIONS =
      new MapMaker().weakKeys().makeMap();

  private final int firstRddId = allocateRddId();
  private final Set<Predicate> predicates = new LinkedHashSet<>();
  private final Queue<OwnCommit> commits = EvictingQueue.create(MAX_COMMIT_COUNT);
  private TableVersion oldestVersion;
  private boolean readsAllRows;

  private record OwnCommit(long version, int rddId) {}

  private SessionReads(TableVersion version) {
    oldestVersion = version;
  }

  /** Records the scans of each query that the session plans. It plans nothing itself. */
  public static final class RecordScans extends SparkStrategy {
    @Override
    public Seq<SparkPlan> apply(LogicalPlan plan) {
      if (plan instanceof ReturnAnswer) {
        new PlanInputs(plan)
            .getScans()
            .forEach(scan -> recordScan(scan.version(), scan.predicate()));
      }
      return Seqs.of();
    }
  }

  private static void recordScan(TableVersion version, Predicate predicate) {
    if (!version.timeTravel()) {
      getTablesByAddress()
          .computeIfAbsent(version.resolveAddress(), address -> new SessionReads(version))
          .addScan(version, predicate);
    }
  }

  static void recordCommit(TableVersion target, long version) {
    SessionReads reads = getTablesByAddress().get(target.resolveAddress());
    if (reads != null) {
      reads.addCommit(version);
    }
  }

  /** Returns a read for each table from which the active session may have computed {@code rdd}. */
  static List<EarlierRead> listReadsBefore(RDD<?> rdd) {
    return getTablesByAddress().values().stream()
        .filter(reads -> reads.firstRddId < rdd.id())
        .map(reads -> reads.createRead(rdd))
        .toList();
  }

  private static Map<String, SessionReads> getTablesByAddress() {
    return SESSIONS.computeIfAbsent(SparkSession.active(), session -> new ConcurrentHashMap<>());
  }

  private static int allocateRddId() {
    return SparkSession.active().sparkContext().newRddId();
  }

  private synchronized void addScan(TableVersion version, Predicate predicate) {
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

  private synchronized void addCommit(long version) {
    commits.add(new OwnCommit(version, allocateRddId()));
  }

  private synchronized EarlierRead createRead(RDD<?> rdd) {
    Predicate predicate =
        readsAllRows ? Predicates.alwaysTrue() : Predicates.or(List.copyOf(predicates));
    EarlierRead read = new EarlierRead(new TableRead(oldestVersion, predicate, false), false);
    commits.stream()
        .filter(commit -> commit.rddId < rdd.id())
        .forEach(commit -> read.addOwnCommit(commit.version));
    return read;
  }
}
