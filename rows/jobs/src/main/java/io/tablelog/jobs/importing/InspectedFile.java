package io.tablelog.jobs.importing;

import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.format.FileProfile;

/**
 * A file that may be imported.
 *
 * @param defects the result of {@link FileProfile#describeDefects}
 */
public record InspectedFile(DataFile file, String defects) {
  boolean isExact() {
    return defects.isEmpty();
  }
}
