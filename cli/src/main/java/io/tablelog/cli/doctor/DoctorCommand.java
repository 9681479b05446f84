package io.tablelog.cli.doctor;

import io.tablelog.cli.framework.BaseCommand;
import io.tablelog.cli.framework.CommandFailedException;
import io.tablelog.core.log.LogFile;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import io.tablelog.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code doctor} subcommand. */
@Command(
    name = "doctor",
    description = {
      "Check the warehouse's credentials, permissions, conditional writes, lifecycle rules, clock and latency.",
      "It writes and deletes one probe object, says what to fix, and exits with 1 if a check fails."
    },
    footer = {"  tablelog doctor --warehouse s3://bucket/warehouse", "  tablelog doctor tags"})
public final class DoctorCommand extends BaseCommand {
  /** It is no valid table name. */
  private static final String PROBE_DIRECTORY = ".doctor";

  private record Result(boolean passed, List<Finding> checks) {}

  @Parameters(
      arity = "0..1",
      paramLabel = "TABLE",
      description = "Probe under this table directory, for a role that may use only some tables.")
  private @Nullable String tableName;

  @Option(names = "--read-only", description = "Write nothing, as for the role of a reader.")
  private boolean readOnly;

  @Override
  protected void runCommand() throws IOException {
    Findings findings = new Findings();
    try (ObjectStore store =
        ObjectStores.openStore(getOptions().requireWarehouse(), getOptions().getEnvironment())) {
      checkStore(store, findings);
    }
    List<Finding> checks = findings.listFindings();
    List<String> failedNames =
        checks.stream()
            .filter(check -> check.status() == Finding.Status.FAIL)
            .map(Finding::name)
            .toList();
    if (getOptions().isJson()) {
      getConsole().printJson(new Result(failedNames.isEmpty(), checks));
    } else {
      checks.forEach(check -> check.formatLines().forEach(getConsole()::printLine));
    }
    if (!failedNames.isEmpty()) {
      throw new CommandFailedException("These checks failed: " + String.join(", ", failedNames));
    }
  }

  private void checkStore(ObjectStore store, Findings findings) throws IOException {
    if (store instanceof S3ObjectStore bucket && !checkCredentials(bucket, findings)) {
      return;
    }
    StoreChecks checks =
        new StoreChecks(store, Objects.requireNonNullElse(tableName, PROBE_DIRECTORY), findings);
    if (!checks.checkReads()) {
      return;
    }
    if (tableName != null
        && store.headObject(tableName + "/" + LogFile.getKey(1)).join().isEmpty()) {
      throw new IllegalArgumentException("Table " + tableName + " does not exist");
    }
    if (!readOnly) {
      checks.checkWrites();
    }
    if (store instanceof S3ObjectStore bucket) {
      BucketChecks.checkConfiguration(bucket, findings);
    }
  }

  private static boolean checkCredentials(S3ObjectStore store, Findings findings)
      throws IOException {
    return findings.runCheck(
        "credentials",
        name -> Finding.createPass(name, "from " + store.describeCredentials().join()),
        Finding.Status.FAIL,
        "Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE. For an SSO profile, run 'aws sso login'. For a role, check its trust policy.");
  }
}
