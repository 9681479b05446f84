package io.tablelog.spark.session;

import java.util.function.Predicate;
import org.apache.spark.sql.classic.DataFrameWriter;
import org.apache.spark.sql.classic.DataFrameWriterV2;
import org.apache.spark.sql.classic.DataStreamWriter;

/** Spark's writers. They build equal plans with different meanings, and mark none of them. */
public enum WriterApi {
  WRITE(DataFrameWriter.class),
  WRITE_TO(DataFrameWriterV2.class),
  WRITE_STREAM(DataStreamWriter.class);

  private final String className;

  WriterApi(Class<?> writerClass) {
    className = writerClass.getName();
  }

  /**
   * Returns whether this writer is on the thread's stack. Under Spark Connect, no batch writer is.
   */
  public boolean isCaller() {
    return isCaller(methodName -> true);
  }

  public boolean isCaller(Predicate<String> methodFilter) {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(
                    frame ->
                        frame.getClassName().equals(className)
                            && methodFilter.test(frame.getMethodName())));
  }
}
