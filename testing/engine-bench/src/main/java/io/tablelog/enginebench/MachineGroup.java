package io.tablelog.enginebench;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tablelog.enginebench.workload.Deployment;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.io.InputFile;

/** The machines that share a scenario's jobs. They exchange values as JSON objects in the store. */
final class MachineGroup implements AutoCloseable {
  private static final Duration GATHER_TIMEOUT = Duration.ofMinutes(30);
  private static final long POLL_INTERVAL_MS = 200;

  private final ObjectMapper mapper = new ObjectMapper();
  private final S3FileIO storage = new S3FileIO();
  private final String location;
  private final int machineIndex;
  private final int machineCount;
  private final Map<String, LatencySummary> phaseTimes = new LinkedHashMap<>();
  private long phaseStartMs = System.currentTimeMillis();

  MachineGroup(Deployment deployment, int machineIndex, int machineCount) {
    this.location = deployment.peerLocation() + "/machines";
    this.machineIndex = machineIndex;
    this.machineCount = machineCount;
    storage.initialize(deployment.getIcebergFileIoProperties());
  }

  int getIndex() {
    return machineIndex;
  }

  int getCount() {
    return machineCount;
  }

  /** Returns the time that the machines needed for each phase so far, in order. */
  Map<String, LatencySummary> getPhaseTimes() {
    return phaseTimes;
  }

  /** Returns whether this machine creates the table and checks the run. */
  boolean isCoordinator() {
    return machineIndex == 0;
  }

  /** Returns whether item {@code itemIndex} of a list that all machines share is this one's. */
  boolean ownsItem(int itemIndex) {
    return itemIndex % machineCount == machineIndex;
  }

  /** Waits until all machines have reached {@code phase}, and returns when the last one did. */
  Instant waitForAll(String phase) throws IOException, InterruptedException {
    publishValue(phase, Instant.now().toEpochMilli());
    List<Long> endTimesMs = gatherValues(phase, Long.class);
    phaseTimes.put(
        phase,
        LatencySummary.summarizeLatencies(
            endTimesMs.stream().map(endMs -> (double) Math.max(0, endMs - phaseStartMs)).toList()));
    phaseStartMs = Collections.max(endTimesMs);
    return Instant.ofEpochMilli(phaseStartMs);
  }

  void publishValue(String name, Object value) throws IOException {
    try (OutputStream output = storage.newOutputFile(getLocation(name, machineIndex)).create()) {
      mapper.writeValue(output, value);
    }
  }

  /** Waits until every machine has published {@code name}, and returns their values. */
  <T> List<T> gatherValues(String name, Class<T> type) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(GATHER_TIMEOUT);
    List<T> values = new ArrayList<>();
    while (values.size() < machineCount) {
      InputFile file = storage.newInputFile(getLocation(name, values.size()));
      if (file.exists()) {
        try (InputStream input = file.newStream()) {
          values.add(mapper.readValue(input, type));
        }
      } else if (Instant.now().isAfter(deadline)) {
        throw new IOException("machineIndex=%d did not publish %s".formatted(values.size(), name));
      } else {
        Thread.sleep(POLL_INTERVAL_MS);
      }
    }
    return values;
  }

  private String getLocation(String name, int index) {
    return "%s/%s-%d.json".formatted(location, name, index);
  }

  @Override
  public void close() {
    storage.close();
  }
}
