package io.tablelog.core.index;

import static io.tablelog.core.index.Source.sumByteCounts;

import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Chooses the merges of one checkpoint. The tail is always written. Large merges spend a credit
 * that grows with the bytes written from the tail, which bounds write amplification.
 */
final class MergePlanner {
  /** Lower tiers hold single parts below half the target size, and are merged by count. */
  static final int FIRST_LARGE_TIER = 4;

  private static final int FAN_IN = 4;
  private static final int CREDIT_PER_TAIL_BYTE = 4;
  private static final int MAX_REMOVAL_JOB_COUNT = 4;
  private static final int MIN_JOB_PART_COUNT = 8;

  /**
   * @param keptParts the previous checkpoint's parts that no job replaces
   * @param credit what remains for later checkpoints
   */
  record Plan(List<MergeJob> jobs, List<StoredPart> keptParts, long credit) {}

  private final PartStore store;
  private final long maxJobByteCount;
  private final long minJobByteCount;
  private final List<MergeJob> jobs = new ArrayList<>();
  // In start order.
  private final Set<StoredPart> keptParts;
  private long credit;

  private MergePlanner(List<StoredPart> parts, long credit, PartStore store) {
    this.store = store;
    this.credit = credit;
    maxJobByteCount = Sources.computeWorkingByteCount(store);
    minJobByteCount = (long) MIN_JOB_PART_COUNT * store.getCache().getPartByteCount();
    keptParts = new LinkedHashSet<>(parts.stream().sorted(StoredPart.START_ORDER).toList());
  }

  static Plan planMerges(Sources sources, long credit, PartStore store) {
    // Saved credit is released slowly, so that one checkpoint's work follows its own tail.
    long maxJobByteCount = Sources.computeWorkingByteCount(store);
    long savedCredit = Math.max(credit - 4 * maxJobByteCount, 0);
    MergePlanner planner =
        new MergePlanner(sources.checkpointParts().getParts(), credit - savedCredit, store);
    planner.planTail(sources.tail());
    // While removals wait for credit, only tiers that have fallen far behind may spend it.
    planner.planTiers(planner.planRemovals() ? FAN_IN : 2 * FAN_IN);
    return new Plan(
        planner.jobs,
        List.copyOf(planner.keptParts),
        Math.min(planner.credit + savedCredit, 64 * maxJobByteCount));
  }

  /** Returns the tier of a run of {@code byteCount} bytes. Each tier is four times the last. */
  static int computeTier(long byteCount, PartStore store) {
    int tier = 0;
    for (long limit = store.getCache().getPartByteCount() / 128;
        byteCount >= limit;
        limit *= FAN_IN) {
      tier++;
    }
    return tier;
  }

  private void planTail(Tail tail) {
    // Staged files usually cover a narrow range, so they stay apart from the inline files.
    List<StoredPart> staged = new ArrayList<>(tail.getStagedParts().getParts());
    staged.sort(StoredPart.START_ORDER);
    List<Source> small = new ArrayList<>();
    for (List<? extends Source> sources : List.of(staged, tail.getSegments())) {
      for (Source source : sources) {
        // A removal earns twice the credit, because cancelling it rewrites the live files near it.
        credit += CREDIT_PER_TAIL_BYTE * (source.getByteCount() + source.getRemovedByteCount());
      }
      for (List<? extends Source> group : splitBySize(sources, maxJobByteCount)) {
        if (computeTier(sumByteCounts(group), store) < FIRST_LARGE_TIER) {
          small.addAll(group);
        } else {
          addJob(group, KeyRange.ALL, 0);
        }
      }
    }
    for (int tier = 0; tier < FIRST_LARGE_TIER; tier++) {
      List<StoredPart> parts = listTier(tier);
      int outputTier = computeTier(sumByteCounts(small), store);
      int newCount = !small.isEmpty() && outputTier == tier ? 1 : 0;
      if (outputTier > tier || parts.size() + newCount >= FAN_IN) {
        small.addAll(parts);
      }
    }
    if (!small.isEmpty()) {
      addJob(small, KeyRange.ALL, 0);
    }
  }

  /**
   * Merges all tiers in the key ranges where removals are dense, so that they cancel the files they
   * remove. Returns false if the credit is too low for that.
   */
  private boolean planRemovals() {
    for (int count = 0; count < MAX_REMOVAL_JOB_COUNT; count++) {
      PartSet parts = new PartSet(List.copyOf(keptParts));
      KeyRange range = RemovalDensity.findDenseRange(parts, maxJobByteCount);
      if (range == null) {
        return true;
      }
      List<StoredPart> inputs = parts.findOverlapping(List.of(range));
      long byteCount = sumByteCounts(inputs);
      if (byteCount > 4 * maxJobByteCount) {
        // The range is covered too many times to fit in memory; tier merges reduce that first.
        return true;
      }
      if (byteCount > credit) {
        return false;
      }
      credit -= byteCount;
      addJob(inputs, range, inputs.stream().mapToInt(StoredPart::getTier).max().orElseThrow());
    }
    return true;
  }

  /**
   * Merges parts of one tier into the next where {@code minDepth} of them overlap, deepest first.
   */
  private void planTiers(int minDepth) {
    Map<Integer, List<StoredPart>> partsByTier =
        keptParts.stream()
            .filter(part -> part.getTier() >= FIRST_LARGE_TIER)
            .collect(Collectors.groupingBy(StoredPart::getTier, TreeMap::new, Collectors.toList()));
    List<PartSet> tiers =
        partsByTier.values().stream()
            .map(PartSet::new)
            .sorted(Comparator.comparingInt(PartSet::getDepth).reversed())
            .toList();
    for (PartSet tier : tiers) {
      long jobByteCount = Math.max(minJobByteCount, Math.min(credit, maxJobByteCount));
      for (List<StoredPart> group :
          splitBySize(findOverlappingParts(tier.getParts(), minDepth), jobByteCount)) {
        if (sumByteCounts(group) > credit) {
          return;
        }
        if (new PartSet(group).getDepth() > 1) {
          credit -= sumByteCounts(group);
          addJob(group, KeyRange.ALL, group.get(0).getTier() + 1);
        }
      }
    }
  }

  /**
   * Returns, in order, those of {@code sortedParts} that share a key with {@code depth - 1} others.
   */
  private static List<StoredPart> findOverlappingParts(List<StoredPart> sortedParts, int depth) {
    Set<StoredPart> found = new LinkedHashSet<>();
    List<StoredPart> open = new ArrayList<>();
    for (StoredPart part : sortedParts) {
      open.removeIf(earlier -> !earlier.getRange().overlaps(part.getRange()));
      open.add(part);
      if (open.size() >= depth) {
        found.addAll(open);
      }
    }
    return List.copyOf(found);
  }

  private static <T extends Source> List<List<T>> splitBySize(List<T> sources, long maxByteCount) {
    List<List<T>> groups = new ArrayList<>();
    long byteCount = 0;
    for (T source : sources) {
      byteCount += source.getByteCount();
      if (groups.isEmpty() || byteCount > maxByteCount) {
        groups.add(new ArrayList<>());
        byteCount = source.getByteCount();
      }
      groups.get(groups.size() - 1).add(source);
    }
    return groups;
  }

  private List<StoredPart> listTier(int tier) {
    return keptParts.stream().filter(part -> part.getTier() == tier).toList();
  }

  private void addJob(List<? extends Source> inputs, KeyRange range, int tier) {
    jobs.add(new MergeJob(inputs, range, tier));
    for (Source input : inputs) {
      if (input instanceof StoredPart part) {
        keptParts.remove(part);
      }
    }
  }
}
