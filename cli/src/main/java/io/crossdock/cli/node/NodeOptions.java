package io.crossdock.cli.node;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.cli.command.CommandException;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.S3Config;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that masters and workers share. Secrets are read from files, never from flags. */
final class NodeOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "A properties file whose keys are option names without dashes in front. A flag overrides a CROSSDOCK_* variable, which overrides the file.")
  @Nullable Path configFile;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "This node's unique name.")
  String name;

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "This node's local storage.")
  Path dataDirectory;

  @Option(
      names = "--masters",
      required = true,
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      description = "The node address of every master.")
  private Map<String, String> masterAddresses;

  @Option(
      names = "--node-secret-file",
      required = true,
      paramLabel = "FILE",
      description = "The secret with which nodes authenticate each other.")
  private Path nodeSecretFile;

  @Option(
      names = "--s3-endpoints",
      split = ",",
      paramLabel = "URL",
      description = "Equivalent S3 servers (default: AWS).")
  private @Nullable List<String> s3Endpoints;

  @Option(
      names = "--s3-region",
      paramLabel = "REGION",
      defaultValue = "us-east-1",
      description = "Default: us-east-1.")
  private String s3Region;

  @Option(
      names = "--s3-access-key-id-file",
      paramLabel = "FILE",
      description = "Enables s3:// locations.")
  private @Nullable Path s3AccessKeyIdFile;

  @Option(
      names = "--s3-secret-access-key-file",
      paramLabel = "FILE",
      description = "The secret of that access key.")
  private @Nullable Path s3SecretAccessKeyFile;

  // Without a fallback value, a flag negates the value from the file or the environment.
  @Option(
      names = "--s3-default-credentials",
      fallbackValue = "true",
      description =
          "Enables s3:// locations with the AWS SDK's credential providers, such as an IAM role.")
  private boolean usesDefaultS3Credentials;

  @Option(
      names = "--allow-plaintext",
      fallbackValue = "true",
      description = "Permit an address beyond loopback, although traffic is not encrypted.")
  private boolean allowsPlaintext;

  @Mixin TlsOptions tls;

  /** Returns {@code host}, unless listening on it would expose unencrypted traffic by default. */
  String checkListenHost(String host) throws IOException {
    if (!tls.isEnabled() && !allowsPlaintextTo(host)) {
      throw new CommandException(
          host
              + " is not a loopback address and traffic is not encrypted; pass --tls-keystore-file or, on a trusted network, --allow-plaintext");
    }
    return host;
  }

  boolean allowsPlaintextTo(String host) throws IOException {
    return allowsPlaintext
        || Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
  }

  /** Returns the data directory. A missing one is created with mode 0700. */
  Path createDataDirectory() throws IOException {
    if (!Files.exists(dataDirectory)) {
      Files.setPosixFilePermissions(
          Files.createDirectories(dataDirectory), PosixFilePermissions.fromString("rwx------"));
    }
    return dataDirectory;
  }

  Map<String, NodeAddress> parseMasterAddresses() {
    Map<String, NodeAddress> addresses = new LinkedHashMap<>();
    try {
      masterAddresses.forEach(
          (master, address) -> addresses.put(master, NodeAddress.parse(address)));
    } catch (IllegalArgumentException exception) {
      throw new CommandException("invalid --masters: " + exception.getMessage(), exception);
    }
    return addresses;
  }

  String readNodeSecret() throws IOException {
    return readSecret(nodeSecretFile);
  }

  @Nullable S3Config readS3Config() throws IOException {
    if (usesDefaultS3Credentials) {
      if (s3AccessKeyIdFile != null || s3SecretAccessKeyFile != null) {
        throw new CommandException(
            "--s3-default-credentials excludes --s3-access-key-id-file and --s3-secret-access-key-file");
      }
      return S3Config.withDefaultCredentials(requireNonNullElse(s3Endpoints, List.of()), s3Region);
    }
    if (s3AccessKeyIdFile == null && s3SecretAccessKeyFile == null && s3Endpoints == null) {
      return null;
    }
    if (s3AccessKeyIdFile == null || s3SecretAccessKeyFile == null) {
      throw new CommandException(
          "S3 needs both --s3-access-key-id-file and --s3-secret-access-key-file, or --s3-default-credentials");
    }
    return new S3Config(
        requireNonNullElse(s3Endpoints, List.of()),
        s3Region,
        readSecret(s3AccessKeyIdFile),
        readSecret(s3SecretAccessKeyFile));
  }

  static String readSecret(Path path) throws IOException {
    String secret = Files.readString(path).strip();
    if (secret.isEmpty()) {
      throw new CommandException("the secret file " + path + " is empty");
    }
    return secret;
  }
}
