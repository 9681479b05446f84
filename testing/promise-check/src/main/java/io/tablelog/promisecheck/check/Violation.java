package io.tablelog.promisecheck.check;

/** A broken rule, with the evidence. */
public record Violation(Rule rule, String evidence) {}
