package io.tablelog.verification;

import io.tablelog.core.schema.TableDefinition;

/** A row of the simulated table, which is partitioned by {@code tag}. */
record Row(long id, String tag, long amount) {
  static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, tag string, amount bigint", "tag");

  static int getAmountFieldId(TableDefinition definition) {
    return definition.getSchema().getField("amount").id();
  }
}
