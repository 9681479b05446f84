package io.tablelog.flink.sql;

import java.util.function.Predicate;

/**
 * Recognizes the SQL statements that Flink passes to a catalog and a sink like an {@code INSERT}.
 */
public final class CallStack {
  private CallStack() {}

  /**
   * {@code SupportsStaging} would tell this too, but Flink does not add the table of an atomic
   * {@code CREATE TABLE AS SELECT} to its catalog if the sink implements that interface.
   */
  public static boolean isPlanningAtomicReplacement() {
    return hasFrame(
        frame ->
            frame.getClassName().endsWith(".TableEnvironmentImpl")
                && frame.getDescriptor().contains("/ReplaceTableAsOperation;"));
  }

  /** Returns false for a compiled plan, an explanation and the Table API, which only insert. */
  public static boolean isExecutingSqlStatement() {
    return hasFrame(
            frame ->
                frame.getClassName().endsWith(".TableEnvironmentImpl")
                    && frame.getMethodName().equals("executeInternal")
                    && frame.getDescriptor().startsWith("(Ljava/util/List;)"))
        && !hasFrame(frame -> frame.getClassName().endsWith(".TablePipelineImpl"));
  }

  /** Returns whether Flink is looking up the target of a {@code CREATE TABLE AS SELECT}. */
  static boolean isResolvingCreatedTable() {
    return hasFrame(frame -> frame.getClassName().endsWith(".CreateTableASOperation"));
  }

  private static boolean hasFrame(Predicate<StackWalker.StackFrame> predicate) {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(frames -> frames.anyMatch(predicate));
  }
}
