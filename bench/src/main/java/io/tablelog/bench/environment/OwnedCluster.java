/** A cluster that stops when it is closed, or when this JVM is asked to exit. */
public final class OwnedCluster implements AutoCloseable {
  private final Path directory;
  private final boolean deletesDirectory;
  private final Thread shutdownHook = new Thread(this::stopCluster);
  private @Nullable LocalCluster cluster;

  public OwnedCluster(Path directory, boolean deletesDirectory) {
    this.directory = directory;
    this.deletesDirectory = deletesDirectory;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public synchronized LocalCluster startCluster(ClusterSettings settings) throws IOException {
    cluster = LocalCluster.start(directory, settings);
    return cluster;
  }

  @Override
  public void close() {
    stopCluster();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private synchronized void stopCluster() {
    try {
      if (cluster != null) {
        cluster.close();
      }
      if (deletesDirectory && Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
