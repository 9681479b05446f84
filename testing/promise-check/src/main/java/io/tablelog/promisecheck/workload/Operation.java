package io.tablelog.promisecheck.workload;

import io.tablelog.promisecheck.history.Response;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Random;

/** One step of a client thread. */
@FunctionalInterface
interface Operation {
  /** Returns the response to the step's last call. */
  Response runStep(Random random) throws IOException, SQLException, InterruptedException;
}
