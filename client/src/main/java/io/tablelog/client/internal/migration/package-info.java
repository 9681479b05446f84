/**
 * The commits and checks of migrated and adopted tables. A step lands only on the version from
 * which it was computed.
 */
@NullMarked
package io.tablelog.client.internal.migration;

import org.jspecify.annotations.NullMarked;
