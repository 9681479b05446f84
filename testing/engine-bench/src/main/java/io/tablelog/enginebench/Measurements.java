package io.tablelog.enginebench;

import io.tablelog.enginebench.FaultInjector.Outage;
import io.tablelog.enginebench.worker.Sample;
import java.time.Instant;
import java.util.List;

/** What was observed while a scenario's jobs ran from {@code start}. */
record Measurements(
    Instant start, List<Sample> samples, List<Outage> outages, ResourceUsage usage) {}
