package io.tablelog.cli.table;

import static io.tablelog.cli.framework.Quantities.formatCount;

import io.tablelog.cli.framework.CommandFailedException;
import io.tablelog.cli.framework.ProgressReporter;
import io.tablelog.client.Table;
import io.tablelog.core.verify.Verification;
import picocli.CommandLine.Command;

/** The {@code verify} subcommand. */
@Command(
    name = "verify",
    description =
        "Check the log, the checkpoint and that all retained files exist. Exits with 1 on a problem.",
    footer = "  tablelog verify tags")
public final class VerifyCommand extends TableCommand {
  @Override
  void runWithTable(Table table) {
    Verification result =
        ProgressReporter.runWithProgress(getConsole(), "verifying", table::verifyTable);
    printResult(
        result,
        "Checked version %d: %s, %s, %s."
            .formatted(
                result.version(),
                formatCount(result.logObjectCount(), "log object"),
                formatCount(result.fileCount(), "retained file"),
                formatCount(result.problems().size(), "problem")));
    if (!result.isValid()) {
      throw new CommandFailedException(
          "Table " + table.getName() + " is damaged:\n" + String.join("\n", result.problems()));
    }
  }
}
