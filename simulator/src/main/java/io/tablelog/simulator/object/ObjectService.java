package io.tablelog.simulator.object;

import io.tablelog.simulator.replication.Cluster;
import io.tablelog.simulator.replication.InitialWrites;
import io.tablelog.simulator.replication.RangeScanner;
import io.tablelog.simulator.replication.Registers;
import java.util.List;

/** The object store as one node coordinates it. */
public record ObjectService(
    Buckets buckets,
    ObjectOperations objects,
    Lister lister,
    MultipartUploads uploads,
    BlobStore blobStore) {

  public static ObjectService createService(Cluster cluster, List<String> permanentBuckets) {
    Registers registers = new Registers(cluster);
    InitialWrites initialWrites = new InitialWrites(cluster);
    BlobStore blobStore = new BlobStore(initialWrites, cluster.getScheduler());
    Lister lister = new Lister(new RangeScanner(cluster, registers));
    ObjectOperations objects = new ObjectOperations(registers, initialWrites, blobStore);
    UploadParts parts = new UploadParts(registers, lister, blobStore);
    return new ObjectService(
        new Buckets(permanentBuckets, registers, lister),
        objects,
        lister,
        new MultipartUploads(registers, lister, objects, parts),
        blobStore);
  }
}
