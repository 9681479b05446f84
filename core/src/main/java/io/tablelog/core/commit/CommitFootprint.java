package io.tablelog.core.commit;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.lock.CommitSize;
import io.tablelog.core.lock.Footprint;
import io.tablelog.core.lock.LockPredicate;
import io.tablelog.core.message.CommitRequest;
import java.util.Optional;

/** The files of a loaded request, as locks see them. */
record CommitFootprint(CommitRequest request, LoadedCommit commit) implements Footprint {
  @Override
  public CommitRequest getRequest() {
    return request;
  }

  @Override
  public boolean removesRows() {
    return getChangedFileCount() > 0;
  }

  @Override
  public boolean isLarge() {
    Entry entry = commit.record().getEntry();
    return entry.getMembersCount() == 0
        && CommitSize.isLarge(
            entry.getData().getKind() == DataChange.Kind.COMPACTION,
            getChangedFileCount(),
            commit.getFiles().getAdded());
  }

  @Override
  public boolean touchesRows(LockPredicate predicate) {
    return addsMatch(predicate)
        || ((predicate.isIndexed()
                || Iterables.any(commit.getFiles().getRemoved(), predicate::mayMatch))
            && commit.removalMatches().mayMatch(predicate.getIndex()));
  }

  /** Returns {@code predicate} if it matches only because the removals omit statistics. */
  Optional<BoundPredicate> findUndecidedMatch(LockPredicate predicate) {
    return addsMatch(predicate)
        ? Optional.empty()
        : Optional.of(predicate.getIndex()).filter(commit.removalMatches()::isUndecided);
  }

  private boolean addsMatch(LockPredicate predicate) {
    return Iterables.any(commit.getFiles().getAdded(), predicate::mayMatch);
  }

  private long getChangedFileCount() {
    return commit.record().getEntry().getData().getRemoved().getFileCount();
  }
}
