package io.tablelog.bench.load;

import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.workload.TableGroup;

/**
 * A preloaded table, and the history that the run records for it.
 *
 * @param firstGroupIndex the report's index of the first client group of {@code group}
 */
public record LoadedTable(
    String name, TableGroup group, int firstGroupIndex, TableHistory history) {}
