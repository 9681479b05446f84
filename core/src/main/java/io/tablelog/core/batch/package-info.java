/** The exact map from batch id to version, as immutable sorted runs on storage. */
@NullMarked
package io.tablelog.core.batch;

import org.jspecify.annotations.NullMarked;
