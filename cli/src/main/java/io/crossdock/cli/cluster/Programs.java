package io.crossdock.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.cli.command.CommandException;
import java.io.File;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Locates and runs external programs. */
final class Programs {
  record Result(int exitCode, String output) {}

  private Programs() {}

  static Optional<Path> findProgram(String name) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(directory -> Path.of(directory, name).toAbsolutePath())
        .filter(path -> Files.isRegularFile(path) && Files.isExecutable(path))
        .findFirst();
  }

  /** Runs {@code command} to completion. The output includes standard error. */
  static Result runProgram(List<String> command) throws IOException, InterruptedException {
    return runProgram(command, "");
  }

  static Result runProgram(List<String> command, String input)
      throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    // Garage's variables would take precedence over the configuration file in the command.
    builder.environment().keySet().removeIf(name -> name.startsWith("GARAGE_"));
    Process process = builder.start();
    try (Writer writer = process.outputWriter(UTF_8)) {
      writer.write(input);
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.waitFor(), output);
  }

  /** Runs {@code command}, which must succeed, and returns its output. */
  static String readProgramOutput(List<String> command) throws IOException, InterruptedException {
    Result result = runProgram(command);
    if (result.exitCode() != 0) {
      throw new CommandException(
          "'%s' exited with code %d:\n%s"
              .formatted(String.join(" ", command), result.exitCode(), result.output()));
    }
    return result.output();
  }

  /** Returns the command that runs {@code mainClass} on this JDK with the jars of a directory. */
  static List<String> buildJavaCommand(
      List<String> jvmOptions, Path libraryDirectory, String mainClass, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");

    command.add("-Djava.net.preferIPv4Stack=true");
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", libraryDirectory + "/*", mainClass));
    command.addAll(List.of(arguments));
    return command;
  }
}
