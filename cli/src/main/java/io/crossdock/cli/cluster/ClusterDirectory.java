package io.crossdock.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.crossdock.cli.command.CommandException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The files of a local cluster. Only {@code nodes/NAME} belongs to a node and is lost with it. */
final class ClusterDirectory {
  static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  private static final String LOCK_FILE_NAME = "lock";
  private static final String NODES_DIRECTORY_NAME = "nodes";
  private static final SecureRandom RANDOM = new SecureRandom();

  enum Secret {
    NODE_SECRET,
    ADMIN_PASSWORD,
    GARAGE_RPC_SECRET,
    S3_ACCESS_KEY_ID,
    S3_SECRET_ACCESS_KEY
  }

  private final Path root;

  /** Resolves symbolic links, because a process is identified by the path of its configuration. */
  ClusterDirectory(Path root) throws IOException {
    this.root = root.toFile().getCanonicalFile().toPath();
  }

  Path getRoot() {
    return root;
  }

  Path getDataDirectory(Node node) {
    return root.resolve(NODES_DIRECTORY_NAME).resolve(node.getName());
  }

  /**
   * The nodes' files have rows, events and password verifiers, and Garage and Kafka choose their
   * modes.
   */
  void restrictDataDirectories() throws IOException {
    Files.setPosixFilePermissions(
        Files.createDirectories(root.resolve(NODES_DIRECTORY_NAME)),
        PosixFilePermissions.fromString("rwx------"));
  }

  Path getConfigFile(Node node) {
    String extension = node.role() == NodeRole.BLOB_STORE ? ".toml" : ".properties";
    return root.resolve("conf").resolve(node.getName() + extension);
  }

  Path getLogFile(Node node) {
    return root.resolve("logs").resolve(node.getName() + ".log");
  }

  Path getPidFile(Node node) {
    return root.resolve("run").resolve(node.getName() + ".pid");
  }

  Path getBlobDirectory() {
    return root.resolve("blobs");
  }

  /** Returns the directory of the jars of {@code program}, which is "cli" or "broker". */
  Path getLibraryDirectory(String program) {
    return root.resolve("lib").resolve(program);
  }

  /** Returns the path of a small file with launcher state, such as a marker or an identifier. */
  Path getStateFile(String name) {
    return root.resolve("state").resolve(name);
  }

  Path getSecretFile(Secret secret) {
    return root.resolve("secrets").resolve(secret.name().toLowerCase(Locale.ROOT));
  }

  String readSecret(Secret secret) throws IOException {
    return Files.readString(getSecretFile(secret)).strip();
  }

  /** Stores random bits as hexadecimal text, unless {@code secret} exists. */
  void generateSecret(Secret secret) throws IOException {
    if (!Files.exists(getSecretFile(secret))) {
      byte[] bytes = new byte[32];
      RANDOM.nextBytes(bytes);
      String text = HexFormat.of().formatHex(bytes);
      // Garage requires this form of a key id.
      writeFile(
          getSecretFile(secret),
          secret == Secret.S3_ACCESS_KEY_ID ? "GK" + text.substring(0, 24) : text);
    }
  }

  Optional<ClusterSpec> findSpec() {
    Path path = getSpecFile();
    return Files.exists(path)
        ? Optional.of(JSON.readValue(path, ClusterSpec.class))
        : Optional.empty();
  }

  ClusterSpec readSpec() {
    return findSpec()
        .orElseThrow(() ->
            new CommandException(
                root + " is not a cluster directory; create it with 'cluster start'"));
  }

  void writeSpec(ClusterSpec spec) throws IOException {
    writeFile(getSpecFile(), JSON.writeValueAsString(spec));
  }

  private Path getSpecFile() {
    return root.resolve("cluster.json");
  }

  /** Creates the directory if it is missing. Refuses a directory with unrelated files. */
  void createRoot() throws IOException {
    if (root.toString().contains(":")) {
      throw new CommandException(root + " must not contain ':', the separator of a class path");
    }
    Files.createDirectories(root);
    if (!Files.exists(getSpecFile())) {
      try (Stream<Path> entries = Files.list(root)) {
        if (entries.anyMatch(entry -> !entry.endsWith(LOCK_FILE_NAME))) {
          throw new CommandException(root + " is not empty and is not a cluster directory");
        }
      }
    }
  }

  /** Blocks until no other command changes the cluster. Closing the channel releases the lock. */
  FileChannel acquireLock() throws IOException {
    FileChannel channel =
        FileChannel.open(
            root.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  /** Copies the jars of {@code program} from a build, so that the cluster does not depend on it. */
  void installLibraries(Path buildDirectory, String program) throws IOException {
    Path targetDirectory = getLibraryDirectory(program);
    if (Files.exists(targetDirectory)) {
      MoreFiles.deleteRecursively(targetDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    Files.createDirectories(targetDirectory);
    for (Path jar : MoreFiles.listFiles(buildDirectory.resolve(program))) {
      Files.copy(jar, targetDirectory.resolve(jar.getFileName()), LinkOption.NOFOLLOW_LINKS);
    }
  }

  /** Atomically and durably replaces {@code path} with a file of mode 0600. */
  static void writeFile(Path path, String content) throws IOException {
    writeFile(path, content.getBytes(UTF_8));
  }

  static void writeFile(Path path, byte[] content) throws IOException {
    Path parent = Files.createDirectories(requireNonNull(path.getParent()));
    Path temporaryFile =
        Files.createTempFile(
            parent,
            ".",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
    Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
    syncPath(parent);
  }

  /** Makes a file's content, or a directory's entries, durable. */
  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static void writeProperties(Path path, Map<String, Object> values) throws IOException {
    Properties properties = new Properties();
    values.forEach((name, value) -> properties.setProperty(name, value.toString()));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    properties.store(bytes, "Rewritten by crossdock cluster start and start-node");
    writeFile(path, bytes.toString(UTF_8));
  }
}
