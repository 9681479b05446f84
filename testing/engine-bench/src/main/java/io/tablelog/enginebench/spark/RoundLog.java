package io.tablelog.enginebench.spark;

import io.tablelog.enginebench.worker.Recorder;
import io.tablelog.enginebench.worker.Sample;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.logging.log4j.Level;
import org.apache.logging.log4j.core.LogEvent;
import org.apache.logging.log4j.core.LoggerContext;
import org.apache.logging.log4j.core.appender.AbstractAppender;
import org.apache.logging.log4j.core.config.LoggerConfig;
import org.apache.logging.log4j.core.config.Property;

/** Takes the ends of a statement's rounds from the planner's log, in a process with one job. */
final class RoundLog extends AbstractAppender {
  private static final String LOGGER_NAME = "io.tablelog.planner";

  private final List<Long> endTimesMs = new CopyOnWriteArrayList<>();

  private RoundLog() {
    super("rounds", null, null, true, Property.EMPTY_ARRAY);
  }

  static RoundLog attachToPlanner() {
    RoundLog log = new RoundLog();
    log.start();
    LoggerConfig logger = new LoggerConfig(LOGGER_NAME, Level.DEBUG, /* additive= */ true);
    logger.addAppender(log, Level.DEBUG, null);
    LoggerContext context = LoggerContext.getContext(false);
    context.getConfiguration().addLogger(LOGGER_NAME, logger);
    context.updateLoggers();
    return log;
  }

  @Override
  public void append(LogEvent event) {
    if (event.getMessage().getFormattedMessage().startsWith("Round ")) {
      endTimesMs.add(event.getTimeMillis());
    }
  }

  /** Returns {@code statement} as a call whose details have its rounds. */
  Recorder.Call observeCall(Recorder.Call statement) {
    return new Recorder.Call() {
      @Override
      public void runCall(long batchNumber) throws Exception {
        endTimesMs.clear();
        statement.runCall(batchNumber);
      }

      @Override
      public Sample.Details getDetails() {
        return Sample.Details.ofRounds(List.copyOf(endTimesMs));
      }
    };
  }
}
