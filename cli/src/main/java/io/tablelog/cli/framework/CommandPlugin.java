package io.tablelog.cli.framework;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/**
 * Marks a picocli command in a module that depends on this one. List the class in {@code
 * META-INF/services} under this interface's name to make it a subcommand of {@code tablelog}.
 */
public interface CommandPlugin {
  /** The command's sort key in the help. The default is 0, as for built-in commands. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface HelpOrder {
    int value();
  }
}
