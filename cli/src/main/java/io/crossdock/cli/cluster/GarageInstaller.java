package io.crossdock.cli.cluster;

import io.crossdock.cli.command.CommandException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Provides the Garage executable. Garage is AGPL software: it is installed on demand, not shipped.
 */
final class GarageInstaller {
  private static final String VERSION = "2.2.0";

  private GarageInstaller() {}

  /** Returns {@code garage} from the PATH or the user's cache, installing it there if needed. */
  static Path findOrInstallGarage() throws IOException, InterruptedException {
    String cacheHome =
        System.getenv().getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache");
    Path cacheDirectory = Files.createDirectories(Path.of(cacheHome, "crossdock"));
    Path prefix = cacheDirectory.resolve("garage-" + VERSION);
    Path executable = prefix.resolve("bin/garage");
    try (FileChannel lockChannel =
        FileChannel.open(
            cacheDirectory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lockChannel.lock();
      if (Files.isExecutable(executable)) {
        return executable;
      }
      Optional<Path> systemExecutable = Programs.findProgram("garage");
      if (systemExecutable.isPresent()) {
        return systemExecutable.get();
      }
      installPackage(prefix);
      return executable;
    }
  }

  private static void installPackage(Path prefix) throws IOException, InterruptedException {
    Path installer =
        Stream.of("micromamba", "mamba", "conda")
            .flatMap(name -> Programs.findProgram(name).stream())
            .findFirst()
            .orElseThrow(() ->
                new CommandException(
                    "--blob-store garage needs Garage 2 on the PATH, or micromamba, mamba or"
                        + " conda to install it from conda-forge"));
    System.err.println("Installing Garage " + VERSION + " from conda-forge into " + prefix);
    Programs.readProgramOutput(
        List.of(
            installer.toString(),
            "create",
            "--yes",
            "--prefix",
            prefix.toString(),
            "--override-channels",
            "--channel",
            "conda-forge",
            "garage=" + VERSION));
  }
}
