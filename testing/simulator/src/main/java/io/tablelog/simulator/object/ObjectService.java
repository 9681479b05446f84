package io.tablelog.simulator.object;

import io.tablelog.simulator.replication.BatchUpdates;
import io.tablelog.simulator.replication.Cluster;
import io.tablelog.simulator.replication.InitialWrites;
import io.tablelog.simulator.replication.RangeScanner;
import io.tablelog.simulator.replication.Registers;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The object store as one node coordinates it.
 *
 * @param bulkExecutor runs work on many keys, which would delay a network thread
 */
public record ObjectService(
    Buckets buckets,
    ObjectOperations objects,
    Lister lister,
    MultipartUploads uploads,
    BlobStore blobStore,
    Executor bulkExecutor) {

  public static ObjectService createService(
      Cluster cluster, List<String> permanentBuckets, Executor bulkExecutor) {
    Registers registers = new Registers(cluster);
    InitialWrites initialWrites = new InitialWrites(cluster);
    BlobStore blobStore = new BlobStore(initialWrites, cluster.getScheduler());
    Lister lister = new Lister(new RangeScanner(cluster, registers));
    ObjectOperations objects =
        new ObjectOperations(
            registers,
            new BatchUpdates(cluster, registers, bulkExecutor),
            initialWrites,
            blobStore);
    UploadParts parts = new UploadParts(registers, lister, blobStore);
    return new ObjectService(
        new Buckets(permanentBuckets, registers, lister),
        objects,
        lister,
        new MultipartUploads(registers, lister, objects, parts),
        blobStore,
        bulkExecutor);
  }
}
