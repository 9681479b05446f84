package io.tablelog.client.internal.session;

import io.tablelog.core.index.ScanResult;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import java.util.function.Supplier;

/**
 * The answer to {@code request}.
 *
 * @param response has no files, so that a snapshot can keep it
 * @param decoder runs once, on first use, so that it can overlap the request for the next page
 */
public record PlanPage(ReadRequest request, ReadResponse response, Supplier<ScanResult> decoder) {
  public ScanResult getFiles() {
    return decoder.get();
  }

  public boolean isLast() {
    return response.getResumeToken().isEmpty();
  }

  /** Returns the request for the next page, which any server can answer. */
  public ReadRequest.Builder selectNextPage() {
    return request.toBuilder()
        .setVersion(response.getVersion())
        .setResumeToken(response.getResumeToken());
  }
}
