/** The table server: group commit and scan planning for many clients, with no durable state. */
@NullMarked
package io.tablelog.server;

import org.jspecify.annotations.NullMarked;
