/** The holder's side of leases: opening, renewal, rotation and release. */
@NullMarked
package io.tablelog.core.lease;

import org.jspecify.annotations.NullMarked;
