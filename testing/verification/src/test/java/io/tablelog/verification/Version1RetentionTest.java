package io.tablelog.verification;

/** Runs the scenarios on a table of format version 1. */
class Version1RetentionTest extends RetentionTest {
  @Override
  Cluster.Client startCreator() {
    return cluster.startOldClient("creator", false);
  }
}
