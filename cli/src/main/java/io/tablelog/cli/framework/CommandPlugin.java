package io.tablelog.cli.framework;

/**
 * Marks a picocli command in a module that depends on this one. List the class in {@code
 * META-INF/services} under this interface's name to make it a subcommand of {@code tablelog}.
 */
public interface CommandPlugin {}
