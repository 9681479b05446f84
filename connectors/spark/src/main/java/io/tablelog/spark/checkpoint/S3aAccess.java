package io.tablelog.spark.checkpoint;

import com.google.common.base.Suppliers;
import io.tablelog.spark.session.StorageAccess;
import io.tablelog.storage.s3.ObjectStores;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager;
import org.slf4j.LoggerFactory;

/**
 * The two clients of one bucket, which all file managers with the same S3A settings share until the
 * process exits. Spark creates about ten managers for each query, and each of its own would
 * initialize another S3A file system.
 */
record S3aAccess(CheckpointBucket bucket, Supplier<CheckpointFileManager> sparkManager) {
  private static final String S3A_CLASS_NAME = "org.apache.hadoop.fs.s3a.S3AFileSystem";
  private static final Map<Settings, Optional<S3aAccess>> INSTANCES = new ConcurrentHashMap<>();

  private record Settings(String location, StorageAccess storage) {}

  /** Returns empty unless Tablelog's S3 client can reach {@code path} as Hadoop's would. */
  static Optional<S3aAccess> findAccess(Path path, Configuration configuration) {
    if (!"s3a".equals(path.toUri().getScheme())
        || !configuration.get("fs.s3a.impl", S3A_CLASS_NAME).equals(S3A_CLASS_NAME)
        || !configuration.getTrimmed("fs.s3a.delegation.token.binding", "").isEmpty()) {
      return Optional.empty();
    }
    Settings settings =
        new Settings(
            "s3a://" + path.toUri().getAuthority() + "/",
            StorageAccess.fromHadoop(configuration, Map.of()));
    return INSTANCES.computeIfAbsent(settings, unused -> openAccess(settings, configuration));
  }

  private static Optional<S3aAccess> openAccess(Settings settings, Configuration configuration) {
    String location = settings.location();
    try {
      return Optional.of(
          new S3aAccess(
              new CheckpointBucket(
                  ObjectStores.openS3aStore(location, settings.storage().getEnvironment())),
              Suppliers.memoize(
                  () ->
                      StoreCheckpointFileManager.createSparkManager(
                          new Path(location), configuration))));
    } catch (IllegalArgumentException e) {
      LoggerFactory.getLogger(S3aAccess.class)
          .warn(
              "Checkpoints in {} use Spark's file manager, which is slower and does not fence a paused driver: {}",
              location,
              e.getMessage());
      return Optional.empty();
    }
  }
}
