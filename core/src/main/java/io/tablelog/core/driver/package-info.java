/**
 * The one retry loop of all jobs that redo work after a conflict, and the client's side of their
 * locks.
 *
 * <p>Invariant: a job commits or fails within a bounded number of rounds, and its result never
 * depends on a lock. The driver takes time only from the injected scheduler, so the deterministic
 * simulation runs the production policy.
 */
@NullMarked
package io.tablelog.core.driver;

import org.jspecify.annotations.NullMarked;
