package io.tablelog.iceberg.plan;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.export.ReaderProfile;

/**
 * A request for one page of a plan.
 *
 * @param head a recent state, which is confirmed if {@code scan} refers to the current schema
 * @param scan has a version as its snapshot id
 */
record PageRequest(
    TableEngine engine,
    TableState head,
    ScanRequest scan,
    boolean isFirstPage,
    ReaderProfile reader) {
  SharedPlans.Key getKey() {
    return new SharedPlans.Key(
        engine.getName(),
        scan.json().toString(),
        isFirstPage,
        reader,
        head.getHeader().getDefinitionVersion(),
        head.getHeader().getRetention().getVersion());
  }
}
