package io.tablelog.core.driver;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.lock.CommitSize;
import java.time.Duration;
import java.util.Collection;

/**
 * What a job declares to its {@link CommitDriver}.
 *
 * @param maxExclusive how long one exclusive phase may delay other writers; zero takes no lock
 * @param maxRoundCount the number of rounds, the first included, after which a conflict is final
 * @param admitsAppends whether no append can conflict with the job, so that none need wait
 */
public record CommitPolicy(
    Size size, Duration maxExclusive, int maxRoundCount, boolean admitsAppends) {
  public static final Duration DEFAULT_MAX_EXCLUSIVE = Duration.ofSeconds(10);
  public static final int DEFAULT_MAX_ROUND_COUNT = 1000;

  /** What the job's commit costs the jobs that must catch up with it. */
  public enum Size {
    /** Streams wait for it, so it never waits for a bulk phase, and passes longer jobs. */
    GROUP,
    /** It passes bulk phases, and takes one only if large commits keep outdating it. */
    SMALL,
    LARGE,
    /** Its file lists take so long to verify that the committer must see them in advance. */
    HUGE;

    /** The committer verifies this many files in about 80 ms. */
    private static final int MAX_UNVERIFIED_FILE_COUNT = 4096;

    /** Returns the size of a commit that is no group. See {@link CommitSize#isLarge}. */
    public static Size classifyCommit(
        boolean isCompaction, long changedFileCount, Collection<DataFile> addedFiles) {
      if (!CommitSize.isLarge(isCompaction, changedFileCount, addedFiles)) {
        return SMALL;
      }
      return Math.max(changedFileCount, addedFiles.size()) > MAX_UNVERIFIED_FILE_COUNT
          ? HUGE
          : LARGE;
    }
  }

  public static CommitPolicy createDefault(Size size) {
    return new CommitPolicy(
        size, DEFAULT_MAX_EXCLUSIVE, DEFAULT_MAX_ROUND_COUNT, /* admitsAppends= */ false);
  }

  public static CommitPolicy forGroups(Duration maxExclusive) {
    return createDefault(Size.GROUP).withMaxExclusive(maxExclusive);
  }

  public CommitPolicy withMaxExclusive(Duration duration) {
    return new CommitPolicy(size, duration, maxRoundCount, admitsAppends);
  }

  public CommitPolicy withMaxRoundCount(int count) {
    return new CommitPolicy(size, maxExclusive, count, admitsAppends);
  }

  public CommitPolicy withAdmittedAppends(boolean admits) {
    return new CommitPolicy(size, maxExclusive, maxRoundCount, admits);
  }
}
