package io.tablelog.enginebench;

import io.tablelog.enginebench.FaultInjector.Outage;
import io.tablelog.enginebench.worker.Sample;
import java.time.Instant;
import java.util.List;

/**
 * What was observed while a scenario's jobs ran from {@code start}.
 *
 * @param bytesPerRow the size of a row in the loaded files, or 0 if it is unknown
 */
record Measurements(
    Instant start,
    List<Sample> samples,
    List<Outage> outages,
    ResourceUsage usage,
    double bytesPerRow) {}
