package io.tablelog.cli.framework;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A subcommand. It reports failure by throwing; {@link ErrorReporter} chooses the exit code. */
@Command(
    sortOptions = false,
    abbreviateSynopsis = true,
    descriptionHeading = "%n",
    parameterListHeading = "%n",
    footerHeading = "%nExamples:%n")
public abstract class BaseCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  protected abstract void runCommand() throws Exception;

  @Override
  public final Integer call() throws Exception {
    runCommand();
    return 0;
  }

  protected final GlobalOptions getOptions() {
    return Invocation.findInvocation(spec).getOptions();
  }

  protected final Console getConsole() {
    return Invocation.findInvocation(spec).getConsole();
  }

  /** Prints {@code jsonValue} with {@code --json}, and {@code text} without. */
  protected final void printResult(Object jsonValue, String text) {
    if (getOptions().isJson()) {
      getConsole().printJson(jsonValue);
    } else {
      getConsole().printLine(text);
    }
  }

  /** Streams {@code items} as a JSON array with {@code --json}, and as a table without. */
  protected final <T> void printItems(
      Iterator<T> items, List<String> header, Function<T, List<?>> toCells) {
    if (getOptions().isJson()) {
      getConsole().printJsonArray(items);
    } else {
      getConsole().printTable(header, Iterators.transform(items, toCells::apply));
    }
  }
}
