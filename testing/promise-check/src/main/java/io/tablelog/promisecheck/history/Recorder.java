package io.tablelog.promisecheck.history;

import java.io.FileOutputStream;
import java.io.IOError;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Writes each call of one process twice: before it is sent, and with its response. Writes are
 * unbuffered, so they survive SIGKILL. Thread-safe.
 */
public final class Recorder implements AutoCloseable {
  private static final Response PENDING = Response.createFailure(Outcome.NO_RESPONSE, 0, "");

  private final String process;
  private final FileOutputStream output;
  private final AtomicLong lastId = new AtomicLong();

  public Recorder(Path directory, String process) throws IOException {
    this.process = process;
    output = new FileOutputStream(directory.resolve(process + History.CALL_FILE_SUFFIX).toFile());
  }

  /** Records {@code request}, runs {@code action}, and records and returns its response. */
  public Response recordCall(Request request, Supplier<Response> action) {
    long id = lastId.incrementAndGet();
    writeCall(new Call(process, id, System.nanoTime(), Long.MAX_VALUE, request, PENDING));
    long startNanos = System.nanoTime();
    Response response = action.get();
    writeCall(new Call(process, id, startNanos, System.nanoTime(), request, response));
    return response;
  }

  /** Records a call that began at {@code startNanos} and has just ended. */
  public void recordEndedCall(Request request, long startNanos, Response response) {
    writeCall(
        new Call(
            process, lastId.incrementAndGet(), startNanos, System.nanoTime(), request, response));
  }

  private synchronized void writeCall(Call call) {
    try {
      output.write((History.JSON.writeValueAsString(call) + "\n").getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      // An Error, so that no caller records it as an outcome of the product.
      throw new IOError(e);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
