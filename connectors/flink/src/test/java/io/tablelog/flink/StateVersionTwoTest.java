package io.tablelog.flink;

/** Restores the same jobs as its superclass, as the connector of commit 9b1592aa stored them. */
class StateVersionTwoTest extends StateVersionOneTest {
  @Override
  String getFixtureDirectory() {
    return "src/test/fixtures/state-version-2";
  }

  @Override
  String getOtherTableMessage() {
    return "belongs to another table";
  }
}
