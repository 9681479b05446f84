/** Provides {@link TablelogSystem}. */
public final class TablelogProvider implements SystemProvider {
  @Override
  public String getName() {
    return "tablelog";
  }

  @Override
  public boolean usesTableServers() {
    return true;
  }

  /** Every workload is supported. */
  @Override
  public void checkSupported(Workload workload) {}

  @Override
  public SystemUnderTest openSystem(SystemSettings settings) {
    return new TablelogSystem(settings);
  }
}
