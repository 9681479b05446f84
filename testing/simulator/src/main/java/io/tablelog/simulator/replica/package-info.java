/** One node's copy of its group's keys: the Paxos acceptor and its disk. */
@NullMarked
package io.tablelog.simulator.replica;

import org.jspecify.annotations.NullMarked;
