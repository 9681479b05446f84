/**
 * Copies a table to its replica. A log object is published only after every object that it uses has
 * been copied.
 */
@NullMarked
package io.tablelog.client.internal.backup;

import org.jspecify.annotations.NullMarked;
