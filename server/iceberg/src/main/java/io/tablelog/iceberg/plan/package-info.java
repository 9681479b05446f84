/** Answers the plan requests of Iceberg's REST protocol from the file index. */
@NullMarked
package io.tablelog.iceberg.plan;

import org.jspecify.annotations.NullMarked;
