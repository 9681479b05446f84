/** The calls that a client makes on a table, whether a server or the client itself answers. */
@NullMarked
package io.tablelog.core.service;

import org.jspecify.annotations.NullMarked;
