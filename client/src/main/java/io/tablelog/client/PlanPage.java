package io.tablelog.client;

import io.tablelog.core.index.ScanResult;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;

/**
 * The answer to {@code request}.
 *
 * @param response has no files, so that a snapshot can keep it
 */
record PlanPage(ReadRequest request, ReadResponse response, ScanResult files) {
  boolean isLast() {
    return response.getResumeToken().isEmpty();
  }

  /** Returns the request for the next page, which any server can answer. */
  ReadRequest.Builder selectNextPage() {
    return request.toBuilder()
        .setVersion(response.getVersion())
        .setResumeToken(response.getResumeToken());
  }
}
