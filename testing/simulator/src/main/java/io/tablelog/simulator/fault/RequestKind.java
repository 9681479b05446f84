package io.tablelog.simulator.fault;

/** The class of an S3 request, for latency and for request counts. */
public enum RequestKind {
  GET,
  HEAD,
  /** An unconditional PUT, a copy, a multipart request or a bucket creation. */
  PUT,
  /** A write with {@code If-None-Match} or {@code If-Match}. */
  CONDITIONAL_PUT,
  /** A DELETE, or one DeleteObjects request. */
  DELETE,
  LIST;

  public boolean isWrite() {
    return this == PUT || this == CONDITIONAL_PUT || this == DELETE;
  }
}
