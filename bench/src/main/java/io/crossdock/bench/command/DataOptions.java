package io.crossdock.bench.command;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.bench.data.FreightModel;
import io.crossdock.bench.data.HistoryParts;
import io.crossdock.bench.data.NightlyJob;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The size of the freight data, and where generated data is kept. */
public final class DataOptions {
  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Size of the freight data; 1 is 10 million events.")
  private double scale;

  @Option(
      names = "--data-seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Seed of the freight data (default: 1).")
  private long dataSeed;

  @Option(
      names = "--data-directory",
      paramLabel = "DIRECTORY",
      description = "Generated data is kept and reused here (default: ~/.cache/crossdock/data).")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--server-data-location",
      paramLabel = "LOCATION",
      description =
          "The path or s3:// URL at which a remote cluster reads a copy of --data-directory.")
  public @Nullable String serverDataLocation;

  @Option(
      names = "--history-parts",
      paramLabel = "N",
      description = "The cluster multiplies the generated history by this. Not for 'bench sql'.")
  private int historyPartCount;

  @Option(
      names = "--nightly-days",
      paramLabel = "N",
      description = "The nightly join reads this many of the history's last days.")
  private int nightlyDayCount;

  public NightlyJob getNightlyJob() {
    return new NightlyJob(nightlyDayCount);
  }

  public HistoryParts getHistoryParts() {
    return new HistoryParts(historyPartCount);
  }

  public FreightModel getFreightModel() {
    return new FreightModel(scale, dataSeed);
  }

  public Path getDataDirectory() {
    String cacheHome =
        System.getenv().getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache");
    return requireNonNullElse(dataDirectory, Path.of(cacheHome, "crossdock", "data"))
        .toAbsolutePath();
  }
}
