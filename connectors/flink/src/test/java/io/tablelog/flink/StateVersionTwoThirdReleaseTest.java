package io.tablelog.flink;

/**
 * Restores the same jobs as commit 6a28fa52 stored them, with writer ids from their fingerprints.
 */
class StateVersionTwoThirdReleaseTest extends StateVersionTwoTest {
  @Override
  boolean marksUnalignedState() {
    return true;
  }

  @Override
  String getFixtureDirectory() {
    return "src/test/fixtures/third-release";
  }
}
