package io.tablelog.maintenance;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pipes between a {@link WorkerSupervisor} and its worker. The worker writes its statuses as
 * one line of JSON each second. It stops at the end of its input, which the operating system
 * signals however the supervisor dies.
 */
public final class SupervisorChannel {
  private static final Logger LOG = LoggerFactory.getLogger(SupervisorChannel.class);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private SupervisorChannel() {}

  /** Writes the statuses of {@code worker} to {@code output} until {@code input} ends. */
  public static void sendStatuses(MaintenanceWorker worker, InputStream input, Writer output)
      throws IOException {
    Thread reader =
        new Thread(
            new FutureTask<>(() -> input.transferTo(OutputStream.nullOutputStream())),
            "tablelog-supervisor-input");
    reader.setDaemon(true);
    reader.start();
    while (reader.isAlive()) {
      output.write(MAPPER.writeValueAsString(worker.listStatuses()) + "\n");
      output.flush();
      Uninterruptibles.joinUninterruptibly(reader, REPORT_INTERVAL);
    }
  }

  /** Passes each report to {@code listener}, until the worker's output ends. */
  static void receiveStatuses(BufferedReader output, Consumer<List<MaintenanceStatus>> listener)
      throws IOException {
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      try {
        listener.accept(List.of(MAPPER.readValue(line, MaintenanceStatus[].class)));
      } catch (JsonProcessingException e) {
        // The JVM writes thread dumps and fatal errors to the standard output.
        LOG.warn("Maintenance worker: {}", line);
      }
    }
  }
}
