package io.tablelog.jobs.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.tablelog.core.file.DeletionVector;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups consecutive splits whose rows fit in memory together. Small commits change rows of the
 * same pages, so {@link SharedRows} reads a group with the requests of one commit.
 */
public final class SplitGroups extends AbstractIterator<List<ChangeSplit>> {
  /** The size of a file's description and positions in memory. */
  private static final long FILE_BYTE_COUNT = 256;

  private final PeekingIterator<ChangeSplit> splits;

  public SplitGroups(Iterator<ChangeSplit> splits) {
    this.splits = Iterators.peekingIterator(splits);
  }

  /** Returns whether {@code group} is read through {@link SharedRows}. */
  static boolean isShared(List<ChangeSplit> group) {
    ChangeSplit first = group.get(0);
    // A lone append has no page to share, and its first rows need not wait for its last.
    return canShare(first) && (first.isBefore() || !first.counterparts().isEmpty());
  }

  @Override
  protected @Nullable List<ChangeSplit> computeNext() {
    if (!splits.hasNext()) {
      return endOfData();
    }
    ChangeSplit firstOfCommit = requireNonNull(splits.next());
    List<ChangeSplit> group = new ArrayList<>(List.of(firstOfCommit));
    boolean isShared = isShared(group);
    long byteCount =
        estimateBytes(firstOfCommit.files()) + estimateBytes(firstOfCommit.counterparts());
    while (isShared && splits.hasNext() && canShare(requireNonNull(splits.peek()))) {
      ChangeSplit next = requireNonNull(splits.peek());
      // The first split of a commit counts the whole other side.
      if (next.version() != firstOfCommit.version()) {
        firstOfCommit = next;
        byteCount += estimateBytes(next.files()) + estimateBytes(next.counterparts());
      } else if (next.counterparts().isEmpty() || next.isBefore() == firstOfCommit.isBefore()) {
        byteCount += estimateBytes(next.files());
      }
      if (byteCount > ChangeFeed.TARGET_SPLIT_COST) {
        break;
      }
      group.add(requireNonNull(splits.next()));
    }
    return group;
  }

  /** A migration's splits read a file under another definition than their neighbors do. */
  private static boolean canShare(ChangeSplit split) {
    return split.definition() == null
        && split.hiddenFieldIds().isEmpty()
        && estimateBytes(split.files()) + estimateBytes(split.counterparts())
            <= ChangeFeed.TARGET_SPLIT_COST / 2;
  }

  private static long estimateBytes(List<FileRows> files) {
    long byteCount = 0;
    for (FileRows rows : files) {
      byteCount +=
          FILE_BYTE_COUNT
              + ChangeFeed.estimateRowCost(rows)
              + ChangedPositions.listParts(rows).mapToLong(DeletionVector.Part::byteCount).sum();
    }
    return byteCount;
  }
}
