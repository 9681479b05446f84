package io.tablelog.spark.read;

import io.tablelog.core.expression.Predicate;
import io.tablelog.spark.session.TableVersion;

/**
 * One scan of a table.
 *
 * @param dependsOnFileLayout whether compaction would change its result
 */
record TableRead(TableVersion version, Predicate predicate, boolean dependsOnFileLayout) {}
