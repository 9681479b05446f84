package io.tablelog.bench.check;

import io.tablelog.bench.history.CommitAttempt;
import java.util.List;

/** The attempts that committed: the one at index i has the version {@code baseVersion + 1 + i}. */
record CommitOrder(long baseVersion, List<CommitAttempt> commits) {
  long getHeadVersion() {
    return baseVersion + commits.size();
  }

  CommitAttempt getCommit(long version) {
    return commits.get((int) (version - baseVersion - 1));
  }

  boolean containsVersion(long version) {
    return version >= baseVersion && version <= getHeadVersion();
  }
}
