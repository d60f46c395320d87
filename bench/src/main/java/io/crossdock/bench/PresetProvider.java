package io.crossdock.bench;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.bench.command.Preset;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.bench.nexmark.NexmarkCommand;
import io.crossdock.bench.scenario.ScenarioCommand;
import java.io.IOException;
import java.io.StringReader;
import java.util.Locale;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Supplies the value of an omitted option from the chosen preset, or else from a scenario's own
 * values, or else from the reference preset.
 */
final class PresetProvider implements IDefaultValueProvider {
  @Override
  public @Nullable String defaultValue(ArgSpec argument) throws IOException {
    if (!(argument instanceof OptionSpec option)
        || option.command() == null
        || option.command().findOption("--preset") == null) {
      return null;
    }
    Preset chosenPreset = option.command().findOption("--preset").getValue();
    Preset preset =
        requireNonNullElse(
            chosenPreset, option.command().name().equals("demo") ? Preset.DEMO : Preset.REFERENCE);
    Properties values = new Properties();
    loadValues(values, Preset.REFERENCE.name());
    CommandSpec parent = option.command().parent();
    if (parent != null && parent.name().equals(ScenarioCommand.NAME)) {
      loadValues(values, "scenarios/" + option.command().name());
    }
    if (option.command().name().equals(NexmarkCommand.NAME)) {
      loadValues(values, NexmarkCommand.NAME);
    }
    for (Preset override : preset.listOverrides()) {
      loadValues(values, override.name());
    }
    values.setProperty("preset", preset.name());
    return values.getProperty(option.longestName().substring(2));
  }

  private static void loadValues(Properties values, String name) throws IOException {
    values.load(
        new StringReader(
            SqlResources.readText("presets/" + name.toLowerCase(Locale.ROOT) + ".properties")));
  }
}
