package io.tablelog.core.index;

import static io.tablelog.core.index.Source.sumByteCounts;

import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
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

  /**
   * @param remainderJobs rewrite the files of replaced parts that are outside the merged ranges
   * @param keptParts the previous checkpoint's parts that no job replaces
   * @param credit what remains for later checkpoints
   */
  record Plan(
      List<MergeJob> jobs, List<MergeJob> remainderJobs, List<StoredPart> keptParts, long credit) {}

  private final PartStore store;
  private final long maxJobByteCount;
  private final List<MergeJob> jobs = new ArrayList<>();
  private final List<MergeJob> remainderJobs = new ArrayList<>();
  // In start order.
  private final Set<StoredPart> keptParts;
  private long credit;

  private MergePlanner(List<StoredPart> parts, long credit, PartStore store) {
    this.store = store;
    this.credit = credit;
    maxJobByteCount = IndexSegments.computeWorkingByteCount(store);
    keptParts = new LinkedHashSet<>(parts.stream().sorted(StoredPart.START_ORDER).toList());
  }

  static Plan planMerges(IndexSegments sources, long credit, PartStore store) {
    // Saved credit is released slowly, so that one checkpoint's work follows its own tail. Removals
    // get more of it, because they hold memory until they are merged.
    long maxJobByteCount = IndexSegments.computeWorkingByteCount(store);
    long savedCredit = Math.max(credit - 4 * maxJobByteCount, 0);
    MergePlanner planner =
        new MergePlanner(sources.checkpointParts().getParts(), credit - savedCredit, store);
    planner.planTail(sources.tail());
    long tierCredit = planner.credit - (credit - savedCredit) + maxJobByteCount / 2;
    // While removals wait for credit, only tiers that have fallen far behind may spend it.
    int minDepth = planner.planRemovals() ? FAN_IN : 2 * FAN_IN;
    long withheldCredit = Math.max(planner.credit - tierCredit, 0);
    planner.credit -= withheldCredit;
    savedCredit += withheldCredit;
    planner.planTiers(minDepth);
    return new Plan(
        planner.jobs,
        planner.remainderJobs,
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
      // Remainders keep their tiers, so that a dense tier does not receive wide, sparse parts.
      groupByTier(inputs.stream().filter(part -> !range.containsRange(part.getRange())).toList())
          .forEach(
              (tier, crossing) ->
                  remainderJobs.add(new MergeJob(crossing, range.getComplement(), tier, false)));
    }
    return true;
  }

  /**
   * Merges parts of one tier into the next where {@code minDepth} of them overlap, deepest first.
   */
  private void planTiers(int minDepth) {
    List<PartSet> tiers =
        groupByTier(List.copyOf(keptParts)).tailMap(FIRST_LARGE_TIER, true).values().stream()
            .map(PartSet::new)
            .sorted(Comparator.comparingInt(PartSet::getDepth).reversed())
            .toList();
    int maxDepth =
        (int) Math.max(minDepth, maxJobByteCount / store.getCache().getPartByteCount() / 2);
    for (PartSet tier : tiers) {
      PartSet candidates = new PartSet(tier.limitDepth(maxDepth));
      for (KeyRange range : candidates.findDeepRanges(minDepth)) {
        if (!promoteRange(candidates, range)) {
          return;
        }
      }
    }
  }

  /**
   * Merges one tier's files in {@code range} into the next tier, up to the key where the credit
   * ends, and returns whether that was all of them. Jobs start and end at exact keys: outputs that
   * overlapped at their ends would look like several runs, and would be promoted again too early.
   */
  private boolean promoteRange(PartSet tier, KeyRange range) {
    List<StoredPart> parts = tier.findOverlapping(List.of(range));
    if (parts.stream().noneMatch(part -> range.containsRange(part.getRange()))) {
      return true;
    }
    if (credit < Math.min(sumByteCounts(parts), maxJobByteCount / 2)) {
      return false;
    }
    parts.sort(StoredPart.START_ORDER);
    int count = 0;
    for (; count < parts.size(); count++) {
      if (credit <= 0 && KeyRange.isBefore(range.start(), parts.get(count).getRange().start())) {
        break;
      }
      credit -= parts.get(count).getByteCount();
    }
    credit = Math.max(credit, 0);
    KeyRange merged =
        count < parts.size()
            ? new KeyRange(range.start(), parts.get(count).getRange().start())
            : range;
    List<StoredPart> inputs = tier.findOverlapping(List.of(merged));
    inputs.sort(StoredPart.START_ORDER);
    List<List<StoredPart>> groups = splitBySize(inputs, maxJobByteCount);
    byte[] start = merged.start();
    for (int next = 1; next <= groups.size(); next++) {
      byte[] end = next < groups.size() ? groups.get(next).get(0).getRange().start() : merged.end();
      if (KeyRange.isBefore(start, end)) {
        KeyRange jobRange = new KeyRange(start, end);
        addJob(tier.findOverlapping(List.of(jobRange)), jobRange, parts.get(0).getTier() + 1);
        start = end;
      }
    }
    // Each remainder stays a separate part, so a later checkpoint resumes at the same depth.
    for (StoredPart part : inputs) {
      for (KeyRange outside : merged.getComplement()) {
        if (part.getRange().overlapsRange(outside)) {
          remainderJobs.add(new MergeJob(List.of(part), List.of(outside), part.getTier(), true));
        }
      }
    }
    return count == parts.size();
  }

  private static NavigableMap<Integer, List<StoredPart>> groupByTier(List<StoredPart> parts) {
    return parts.stream()
        .collect(Collectors.groupingBy(StoredPart::getTier, TreeMap::new, Collectors.toList()));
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
    jobs.add(new MergeJob(inputs, List.of(range), tier, false));
    for (Source input : inputs) {
      if (input instanceof StoredPart part) {
        keptParts.remove(part);
      }
    }
  }
}
