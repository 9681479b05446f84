package org.apache.flink.connector.kafka;

import java.io.Serializable;

/** A stub of the Kafka connector's class, which the sink recognizes by its name. */
public record LatestOffsetsInitializer() implements Serializable {}
