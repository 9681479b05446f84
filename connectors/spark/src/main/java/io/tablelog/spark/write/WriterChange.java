package io.tablelog.spark.write;

import java.util.List;

/** A stream's next writer id, and the writers that it must fence before it uses that id. */
record WriterChange(String writerId, List<SinkWriter> formerWriters) {}
