package io.crossdock.cli.node;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Supplies the value of an omitted node option {@code --some-name}: from the environment variable
 * {@code CROSSDOCK_SOME_NAME}, or else from the key {@code some-name} of the {@code --config} file.
 */
final class NodeSettingsProvider implements IDefaultValueProvider {
  private static final String CONFIG_OPTION = "--config";

  @Override
  public @Nullable String defaultValue(ArgSpec argument) throws IOException {
    if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
      return null;
    }
    String value = readVariable(option.longestName());
    if (value != null || option.longestName().equals(CONFIG_OPTION)) {
      return value;
    }
    return readConfigFile(option.command()).getProperty(option.longestName().substring(2));
  }

  private static @Nullable String readVariable(String optionName) {
    String name = optionName.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
    return System.getenv("CROSSDOCK_" + name);
  }

  private static Properties readConfigFile(CommandSpec command) throws IOException {
    Path optionValue = command.findOption(CONFIG_OPTION).getValue();
    String path = optionValue == null ? readVariable(CONFIG_OPTION) : optionValue.toString();
    Properties properties = new Properties();
    if (path == null) {
      return properties;
    }
    if (!Files.isReadable(Path.of(path))) {
      throw new ParameterException(command.commandLine(), "cannot read --config " + path);
    }
    try (Reader reader = Files.newBufferedReader(Path.of(path))) {
      properties.load(reader);
    }
    for (String key : properties.stringPropertyNames()) {
      if (command.findOption("--" + key) == null) {
        throw new ParameterException(
            command.commandLine(), "unknown setting '%s' in %s".formatted(key, path));
      }
    }
    return properties;
  }
}
