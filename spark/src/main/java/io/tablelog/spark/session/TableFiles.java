package io.tablelog.spark.session;

import io.tablelog.core.file.Upload;
import io.tablelog.core.schema.TableDefinition;
import java.io.Serializable;

/**
 * An executor's view of a table. Executors use the object store only, never the log or a server.
 *
 * @param location the table's root
 */
public record TableFiles(StorageAccess storage, String location, TableDefinition definition)
    implements Serializable {
  /** Returns the absolute path or URI of a data file, given its path in the log. */
  public String getLocation(String path) {
    return Upload.parseKey(path).isPresent() ? location + "/" + path : path;
  }
}
