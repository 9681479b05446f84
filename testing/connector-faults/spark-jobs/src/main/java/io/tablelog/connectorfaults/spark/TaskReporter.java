package io.tablelog.connectorfaults.spark;

import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;

/** Prints a line for each task, so that the test injects a fault while the driver is at work. */
public final class TaskReporter extends SparkListener {
  @Override
  public void onTaskEnd(SparkListenerTaskEnd event) {
    if (event.taskInfo().successful()) {
      System.out.println("progress");
    }
  }
}
