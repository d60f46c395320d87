package io.crossdock.bench.scenario;

import picocli.CommandLine.Command;

/**
 * The list of scenarios. Each is a {@link io.crossdock.bench.command.BenchmarkCommand} that returns
 * a {@link ScenarioReport}, with its default options in {@code presets/scenarios/NAME.properties}.
 */
@Command(
    name = ScenarioCommand.NAME,
    description = "Run a failure or overload scenario, and check its answers and its targets.",
    subcommands = {
      AlwaysOnScenario.class,
      CheckpointCostScenario.class,
      LargeStateScenario.class,
      ManyFilesScenario.class,
      SlowConsumerScenario.class,
      StreamHotKeyScenario.class,
      StreamRescaleScenario.class,
      OverloadScenario.class,
      RunawayQueryScenario.class,
      SkewedJoinScenario.class,
      TeamFloodScenario.class,
      WorkerLossScenario.class,
      SpillingJoinScenario.class,
    })
public final class ScenarioCommand {
  public static final String NAME = "scenario";
}
