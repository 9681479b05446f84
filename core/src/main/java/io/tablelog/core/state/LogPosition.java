package io.tablelog.core.state;

import io.tablelog.core.log.LogFile;

/**
 * The last log object that a state includes.
 *
 * @param writerAddress the server that wrote it, or empty for a direct writer
 */
public record LogPosition(
    long sequence,
    long checksum,
    long timestampMs,
    long timeReversalSequence,
    long restoreBoundVersion,
    String writerAddress) {
  static final LogPosition START = new LogPosition(0, 0, 0, 0, 0, "");

  public static LogPosition of(LogFile file) {
    return new LogPosition(
        file.getSequence(),
        file.checksum(),
        file.body().getTimestampMs(),
        file.body().getTimeReversalSequence(),
        file.body().hasRestoreBoundVersion()
            ? file.body().getRestoreBoundVersion()
            : file.body().getVersion(),
        file.body().getWriterAddress());
  }
}
