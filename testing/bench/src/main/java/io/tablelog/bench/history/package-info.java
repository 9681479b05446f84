/** The record of a run: every call, answer and deletion, independent of the system under test. */
@NullMarked
package io.tablelog.bench.history;

import org.jspecify.annotations.NullMarked;
