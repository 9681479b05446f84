/**
 * The sink's parallel writers. They have no state: each checkpoint takes all of their files, which
 * a lease protects until the commit.
 */
@NullMarked
package io.tablelog.flink.sink.write;

import org.jspecify.annotations.NullMarked;
