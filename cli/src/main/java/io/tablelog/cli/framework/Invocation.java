package io.tablelog.cli.framework;

import picocli.CommandLine.Model.CommandSpec;

/** The root command, through which every subcommand reaches the shared state of one run. */
public interface Invocation {
  GlobalOptions getOptions();

  Console getConsole();

  /** Returns the invocation that {@code command} belongs to. */
  static Invocation findInvocation(CommandSpec command) {
    return (Invocation) command.root().userObject();
  }
}
