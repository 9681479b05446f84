/**
 * How a job's processes reach a table. The job graph stores these settings, so they hold no secret
 * that the job was given as a variable.
 */
@NullMarked
package io.tablelog.flink.connection;

import org.jspecify.annotations.NullMarked;
