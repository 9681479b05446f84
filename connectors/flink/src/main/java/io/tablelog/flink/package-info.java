/**
 * The entry points of the Flink connector, and the topologies of its sinks. Only {@code
 * TablelogSink} and {@code TablelogSource} are public API. No stored state names a class of the
 * connector: state is a versioned byte array under an explicit uid or a generated operator id.
 */
@NullMarked
package io.tablelog.flink;

import org.jspecify.annotations.NullMarked;
