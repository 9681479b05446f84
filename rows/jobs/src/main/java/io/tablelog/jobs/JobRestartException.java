package io.tablelog.jobs;

/**
 * Restarts a {@link TableJob} whose attempt has committed nothing. It does not count as an attempt,
 * so the thrower must ensure that the next attempt does not throw it again.
 */
@SuppressWarnings("serial")
public final class JobRestartException extends RuntimeException {}
