/** The checks of a warehouse's storage. */
@NullMarked
package io.tablelog.cli.doctor;

import org.jspecify.annotations.NullMarked;
