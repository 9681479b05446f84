package io.tablelog.bench.peers;

import java.util.Map;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** One client's view of a catalog that swaps the metadata location in memory, with no latency. */
final class IcebergOperations extends BaseMetastoreTableOperations {
  private final String tableName;
  private final Map<String, String> metadataLocations;
  private final FileIO fileIo;
  private long committedSequenceNumber;

  /**
   * @param metadataLocations the catalog: a concurrent map from table name to metadata location
   */
  IcebergOperations(String tableName, Map<String, String> metadataLocations, FileIO fileIo) {
    this.tableName = tableName;
    this.metadataLocations = metadataLocations;
    this.fileIo = fileIo;
  }

  long getCommittedSequenceNumber() {
    return committedSequenceNumber;
  }

  @Override
  public FileIO io() {
    return fileIo;
  }

  @Override
  protected String tableName() {
    return tableName;
  }

  @Override
  protected void doRefresh() {
    refreshFromMetadataLocation(metadataLocations.get(tableName));
  }

  @Override
  protected void doCommit(@Nullable TableMetadata base, TableMetadata metadata) {
    String location = writeNewMetadataIfRequired(base == null, metadata);
    boolean isSwapped =
        base == null
            ? metadataLocations.putIfAbsent(tableName, location) == null
            : metadataLocations.replace(tableName, base.metadataFileLocation(), location);
    if (!isSwapped) {
      throw new CommitFailedException("The metadata location of %s has changed", tableName);
    }
    committedSequenceNumber = metadata.lastSequenceNumber();
  }
}
