/** The warehouse's catalog: its log, and the protocol that gives each table one name. */
@NullMarked
package io.tablelog.core.catalog;

import org.jspecify.annotations.NullMarked;
