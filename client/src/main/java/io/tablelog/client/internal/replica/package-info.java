/**
 * The stored state of a replica. Until its promotion, a replica accepts no reader and no writer of
 * tables.
 */
@NullMarked
package io.tablelog.client.internal.replica;

import org.jspecify.annotations.NullMarked;
