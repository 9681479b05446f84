/** The bench command, which runs a workload, checks its history and writes the report. */
@NullMarked
package io.tablelog.bench;

import org.jspecify.annotations.NullMarked;
