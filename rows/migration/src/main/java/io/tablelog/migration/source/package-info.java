/** What migration needs from a table of any format. */
@NullMarked
package io.tablelog.migration.source;

import org.jspecify.annotations.NullMarked;
