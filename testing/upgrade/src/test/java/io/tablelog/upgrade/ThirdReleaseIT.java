package io.tablelog.upgrade;

import org.junit.jupiter.api.Test;

/**
 * Repeats the tests of its superclass on a table of commit 6a28fa52, whose servers also serve new
 * clients.
 */
class ThirdReleaseIT extends SecondReleaseIT {
  @Override
  Release getOldRelease() {
    return Release.THIRD;
  }

  @Test
  void runsEveryJobOfANewClientOnAnOldServer() throws Exception {
    runEveryJob(Release.NEW, Release.THIRD);
  }
}
