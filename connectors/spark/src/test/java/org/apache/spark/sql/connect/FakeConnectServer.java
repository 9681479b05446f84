package org.apache.spark.sql.connect;

import java.util.function.Supplier;

/** Puts a frame of Spark Connect's package on the stack, as its server does for each request. */
public final class FakeConnectServer {
  private FakeConnectServer() {}

  public static <T> T handleRequest(Supplier<T> request) {
    return request.get();
  }
}
