package io.crossdock.cli.command;

/** A failure that the user can correct. The command prints the message without a stack trace. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
