/**
 * The committer's queue of predicate locks, which lets a job finish beside other writers.
 *
 * <p>Invariant: a lock changes only when a request is decided, never how. The log's conflict check
 * is the only source of safety, so a lock may be lost, ignored or granted twice. Every wait is
 * bounded:
 *
 * <ul>
 *   <li>A lock ends with its commit, a release or a missed heartbeat, and each phase has a maximum
 *       duration.
 *   <li>The oldest of overlapping waiters is passed at most twice.
 *   <li>A request that a lock has delayed gets one attempt and one redo before another lock that
 *       covers it becomes exclusive.
 * </ul>
 */
@NullMarked
package io.tablelog.core.lock;

import org.jspecify.annotations.NullMarked;
