package io.tablelog.enginebench;

import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.check.RowDigest;
import io.tablelog.enginebench.check.SerialExecution;
import java.util.List;

/**
 * The table after a run.
 *
 * @param execution the serial execution of {@code history}
 * @param digest that of all rows outside the cold files
 * @param coldRowCount the table's other rows, according to its metadata
 */
record TableContents(
    List<Commit> history, SerialExecution execution, RowDigest digest, long coldRowCount) {}
