package io.tablelog.kafka;

import com.google.common.util.concurrent.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies Connect's error handling to the records that a table cannot store. */
final class InvalidRecords {
  private static final Logger LOG = LoggerFactory.getLogger(InvalidRecords.class);

  private static final int MAX_REPORT_ATTEMPT_COUNT = 8;

  private final @Nullable ErrantRecordReporter reporter;
  private final boolean toleratesErrors;
  private final boolean hasDeadLetterQueue;
  private final List<Future<Void>> reports = new ArrayList<>();

  /** Connect has no {@code reporter} without a dead-letter queue or an error log. */
  InvalidRecords(@Nullable ErrantRecordReporter reporter, SinkSettings settings) {
    this.reporter = reporter;
    this.toleratesErrors = settings.toleratesErrors();
    this.hasDeadLetterQueue = settings.hasDeadLetterQueue();
  }

  static String formatLocation(SinkRecord record) {
    return "offset %s of %s-%s"
        .formatted(
            record.originalKafkaOffset(), record.originalTopic(), record.originalKafkaPartition());
  }

  /** Throws unless the connector tolerates errors. */
  void reportRecord(SinkRecord record, IllegalArgumentException cause) {
    String location = "The record at %s is invalid".formatted(formatLocation(record));
    DataException failure = new DataException(location + ": " + cause.getMessage(), cause);
    if (!toleratesErrors) {
      throw failure;
    } else if (reporter != null) {
      reports.add(startReport(reporter, record, failure));
    } else {
      LOG.warn("{}, and is skipped", location);
    }
  }

  /**
   * Connect discards the result of a write that has ended when its producer returns. That is a
   * refusal, or rarely a fast acknowledgement, so only a pending write counts.
   */
  private Future<Void> startReport(
      ErrantRecordReporter target, SinkRecord record, DataException failure) {
    for (int attempt = 0; attempt < MAX_REPORT_ATTEMPT_COUNT; attempt++) {
      Future<Void> report = target.report(record, failure);
      if (!hasDeadLetterQueue || !report.isDone()) {
        return report;
      }
    }
    throw new ConnectException(
        "The dead-letter queue's producer refused the record at %s; see the worker's log, and raise producer.override.max.request.size for a large record"
            .formatted(formatLocation(record)),
        failure);
  }

  /** Must precede the commit of the records' offsets, after which they are not read again. */
  void awaitReports() {
    List<Future<Void>> pending = List.copyOf(reports);
    reports.clear();
    pending.forEach(Futures::getUnchecked);
  }
}
