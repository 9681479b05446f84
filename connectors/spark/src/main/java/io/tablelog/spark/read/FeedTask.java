package io.tablelog.spark.read;

import com.google.common.collect.Lists;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.ChangeSplit;
import io.tablelog.jobs.feed.SplitGroups;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.read.InputPartition;

/** Consecutive {@link SplitGroups} of the change feed, which one Spark task reads. */
record FeedTask(List<ChangeSplit> splits) implements InputPartition {
  /** A task reads small splits concurrently, so smaller tasks would only add overhead. */
  private static final long MIN_TASK_COST = 4 << 20;

  static InputPartition[] planTasks(Iterable<ChangeSplit> plan) {
    List<List<ChangeSplit>> groups = Lists.newArrayList(new SplitGroups(plan.iterator()));
    long totalCost = groups.stream().mapToLong(ChangeFeed::estimateCost).sum();
    long costPerCore = totalCost / SparkSession.active().sparkContext().defaultParallelism();
    long taskCost = Math.max(MIN_TASK_COST, Math.min(ChangeFeed.TARGET_SPLIT_COST, costPerCore));
    List<FeedTask> tasks = new ArrayList<>();
    int startIndex = 0;
    long cost = 0;
    for (int index = 0; index < groups.size(); index++) {
      cost += ChangeFeed.estimateCost(groups.get(index));
      if (cost >= taskCost || index == groups.size() - 1) {
        tasks.add(
            new FeedTask(
                groups.subList(startIndex, index + 1).stream().flatMap(List::stream).toList()));
        startIndex = index + 1;
        cost = 0;
      }
    }
    return tasks.toArray(InputPartition[]::new);
  }
}
