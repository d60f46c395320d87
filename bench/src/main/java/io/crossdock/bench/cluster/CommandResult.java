package io.crossdock.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Tasks;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.Future;

/** The outcome of an external command. */
public record CommandResult(int exitCode, String output, String errorOutput) {
  /** Runs the command of {@code builder} to completion, with {@code input} as standard input. */
  public static CommandResult runCommand(ProcessBuilder builder, String input) {
    try {
      Process process = builder.start();
      Future<byte[]> output = Tasks.startTask("stdout", process.getInputStream()::readAllBytes);
      Future<byte[]> errorOutput =
          Tasks.startTask("stderr", process.getErrorStream()::readAllBytes);
      try (OutputStream processInput = process.getOutputStream()) {
        processInput.write(input.getBytes(UTF_8));
      }
      return new CommandResult(
          process.waitFor(),
          new String(Tasks.awaitTask(output), UTF_8),
          new String(Tasks.awaitTask(errorOutput), UTF_8));
    } catch (IOException exception) {
      throw new BenchmarkException(
          "cannot run " + builder.command().getFirst() + ": " + exception.getMessage(), exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new BenchmarkException(
          "interrupted while running " + builder.command().getFirst(), exception);
    }
  }

  /** Runs a command that must succeed, and returns its standard output. */
  public static String readOutput(List<String> command) {
    CommandResult result = runCommand(new ProcessBuilder(command), "");
    if (result.exitCode != 0) {
      throw new BenchmarkException(
          "'%s' exited with code %d:\n%s"
              .formatted(String.join(" ", command), result.exitCode, result.errorOutput));
    }
    return result.output;
  }
}
