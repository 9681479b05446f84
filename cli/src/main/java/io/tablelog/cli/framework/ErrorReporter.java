package io.tablelog.cli.framework;

import com.google.common.base.Throwables;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.CommitRefusedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.storage.StorageException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a failure into a message without a stack trace, and into an exit code. */
public final class ErrorReporter {
  private enum Category {
    FAILED(1),
    INVALID_INPUT(2),
    REFUSED(3),
    OUTCOME_UNKNOWN(4),
    UNAVAILABLE(4);

    private final int exitCode;

    Category(int exitCode) {
      this.exitCode = exitCode;
    }
  }

  private record ErrorResult(String error, String message) {}

  private ErrorReporter() {}

  /** Reports {@code failure} on stderr, and with {@code --json} on stdout too. */
  public static int reportFailure(Invocation invocation, Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    Category category = classifyFailure(cause);
    String message = describeFailure(cause);
    Console console = invocation.getConsole();
    if (cause instanceof UncheckedIOException && message.endsWith("Broken pipe")) {
      return category.exitCode;
    }
    console.printMessage("error: " + message);
    if (cause instanceof ParameterException usageError) {
      printUsageHint(console, usageError);
    }
    if (invocation.getOptions().isStackTraceEnabled()) {
      console.printMessage(Throwables.getStackTraceAsString(failure).replace("\t", "  "));
    }
    if (invocation.getOptions().isJson() && !console.isResultStarted()) {
      console.printJson(new ErrorResult(category.name().toLowerCase(Locale.ROOT), message));
    }
    return category.exitCode;
  }

  private static void printUsageHint(Console console, ParameterException usageError) {
    if (usageError instanceof UnmatchedArgumentException unmatched
        && !unmatched.getSuggestions().isEmpty()) {
      console.printMessage("Did you mean " + unmatched.getSuggestions().get(0) + "?");
    }
    console.printMessage(
        "See '" + usageError.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
  }

  private static Throwable unwrapFailure(Throwable failure) {
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return wrapper && failure.getCause() != null ? unwrapFailure(failure.getCause()) : failure;
  }

  private static Category classifyFailure(Throwable failure) {
    if (failure instanceof CommitRefusedException) {
      return Category.REFUSED;
    }
    if (failure instanceof CommitOutcomeUnknownException) {
      return Category.OUTCOME_UNKNOWN;
    }
    if (failure instanceof TableUnavailableException
        || (failure instanceof StorageException storageFailure && storageFailure.isRetryable())) {
      return Category.UNAVAILABLE;
    }
    if (failure instanceof IllegalArgumentException
        || failure instanceof ParameterException
        || failure instanceof TableNotFoundException
        || failure instanceof VersionUnavailableException
        || failure instanceof NoSuchFileException) {
      return Category.INVALID_INPUT;
    }
    return Category.FAILED;
  }

  private static String describeFailure(Throwable failure) {
    if (failure instanceof NoSuchFileException) {
      return "No such file or directory: " + failure.getMessage();
    }
    if (failure instanceof AccessDeniedException) {
      return "Permission denied: " + failure.getMessage();
    }
    if (failure instanceof OutOfMemoryError) {
      return "Out of memory; raise the heap limit, for example with TABLELOG_JAVA_OPTS=-Xmx8g";
    }
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString())
        .replaceFirst("^Error: ", "");
  }
}
