package io.crossdock.bench;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.bench.data.SqlResources;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Supplies the value of an omitted option from the chosen preset, or else from the reference one.
 */
final class PresetProvider implements IDefaultValueProvider {
  enum Preset {
    REFERENCE,
    LARGE,
    DEMO
  }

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
    for (Preset source : List.of(Preset.REFERENCE, preset)) {
      values.load(
          new StringReader(
              SqlResources.readText(
                  "presets/" + source.name().toLowerCase(Locale.ROOT) + ".properties")));
    }
    values.setProperty("preset", preset.name());
    return values.getProperty(option.longestName().substring(2));
  }
}
