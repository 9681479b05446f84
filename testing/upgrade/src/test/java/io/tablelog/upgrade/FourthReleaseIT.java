package io.tablelog.upgrade;

import static io.tablelog.upgrade.Release.FOURTH;
import static io.tablelog.upgrade.Release.NEW;

import org.junit.jupiter.api.Test;

/**
 * Repeats the tests of its superclass on a table of 0.2.0, whose servers also serve new clients.
 */
class FourthReleaseIT extends SecondReleaseIT {
  @Override
  Release getOldRelease() {
    return FOURTH;
  }

  @Test
  void runsEveryJobOfANewClientOnAnOldServer() throws Exception {
    runEveryJob(NEW, FOURTH);
  }
}
