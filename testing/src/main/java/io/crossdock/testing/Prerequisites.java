package io.crossdock.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crossdock.bench.cluster.CommandResult;

/** Skips a test whose external program is missing, except in CI, where that is a failure. */
public final class Prerequisites {
  private Prerequisites() {}

  /** Requires Garage, or a package manager from which a local cluster installs it. */
  public static void requireGarage() {
    requireProgram(
        "command -v garage || command -v micromamba || command -v mamba || command -v conda",
        "micromamba or Garage");
  }

  /**
   * Requires that the shell command {@code probe} succeeds. For a {@code @TestFactory}, call it in
   * {@code @BeforeAll}: Surefire does not report an aborted factory as skipped.
   */
  public static void requireProgram(String probe, String packageName) {
    boolean isInstalled =
        CommandResult.runCommand(new ProcessBuilder("sh", "-c", probe), "").exitCode() == 0;
    String message = "'" + probe + "' fails; install " + packageName;
    if ("true".equals(System.getenv("CI"))) {
      assertThat(isInstalled).as(message).isTrue();
    }
    assumeTrue(isInstalled, message);
  }
}
