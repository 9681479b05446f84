/** The administrative HTTP API of a node, which bypasses latency and injected faults. */
@NullMarked
package io.tablelog.simulator.admin;

import org.jspecify.annotations.NullMarked;
