/** Linearizable per-key registers over replica groups: Paxos proposer, scans and catch-up. */
@NullMarked
package io.tablelog.simulator.replication;

import org.jspecify.annotations.NullMarked;
