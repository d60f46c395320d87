package io.crossdock.faulttests.promises;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crossdock.bench.cluster.CommandResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/**
 * One process with its own network namespace and its own tmpfs as a disk. It works only inside the
 * private namespaces that {@link FaultScenarioTest} creates.
 */
final class IsolatedNode {
  static final String BRIDGE = "bridge0";
  static final String SUBNET = "10.201.0.";
  static final String CLIENT_HOST = SUBNET + 1;
  private static final String DISK_SIZE = "2g";
  private static final String UNUSED_MAC_ADDRESS = "02:00:00:00:00:ff";

  private final String name;
  private final String host;
  private final Path disk;
  private final Path diskCopy;
  private final Path logFile;
  private List<String> command = List.of();
  private Map<String, String> environment = Map.of();
  private Process process;

  IsolatedNode(String name, int hostNumber, Path dataDirectory, Path logDirectory)
      throws IOException {
    this.name = name;
    host = SUBNET + hostNumber;
    disk = Files.createDirectory(dataDirectory.resolve(name));
    diskCopy = dataDirectory.resolve(name + "-copy");
    logFile = logDirectory.resolve(name + ".log");
    runScript(
        """
        ip netns add $1
        ip link add $1 type veth peer name eth0 netns $1
        ip link set $1 master $2 up
        ip -n $1 address add $3/24 dev eth0
        ip -n $1 link set eth0 up
        ip -n $1 link set lo up
        mount -t tmpfs -o size=$4 disk "$5"
        """,
        name,
        BRIDGE,
        host,
        DISK_SIZE,
        disk);
  }

  /** Runs a shell script that must succeed, and returns its output. */
  static String runScript(String script, Object... arguments) {
    return CommandResult.readOutput(
        Stream.concat(Stream.of("sh", "-ec", script, "sh"), Stream.of(arguments))
            .map(Object::toString)
            .toList());
  }

  String getName() {
    return name;
  }

  String getHost() {
    return host;
  }

  Path getDataDirectory() {
    return disk.resolve("data");
  }

  void setCommand(List<String> command, Map<String, String> environment) {
    this.command = command;
    this.environment = environment;
  }

  boolean isRunning() {
    return process != null && process.isAlive();
  }

  void startProcess(String... extraArguments) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("ip", "netns", "exec", name));
    arguments.addAll(command);
    arguments.addAll(List.of(extraArguments));
    ProcessBuilder builder =
        new ProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);
    process = builder.start();
  }

  void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  void sendSignal(String signal) {
    runScript("kill -s $1 $2", signal, process.pid());
  }

  /** Keeps an existing {@code file}, which is closer to the first failure. */
  void writeThreadDump(Path file) {
    runScript(
        "[ -e \"$3\" ] || timeout 20 \"$1\" $2 Thread.dump_to_file \"$3\"",
        Path.of(System.getProperty("java.home"), "bin", "jcmd"),
        process.pid(),
        file.toAbsolutePath());
  }

  /** Silently drops the packets from this node to {@code receiverHost}, but not the reverse. */
  void dropPacketsTo(String receiverHost) {
    runScript(
        "ip -n $1 neighbour replace $2 lladdr $3 dev eth0 nud permanent",
        name,
        receiverHost,
        UNUSED_MAC_ADDRESS);
  }

  /** Aborts this node's TCP connections to {@code peer}, and returns their number. */
  long resetConnectionsTo(IsolatedNode peer) {
    return runScript("ip netns exec $1 ss --tcp --kill --no-header dst $2", name, peer.host)
        .lines()
        .count();
  }

  void restoreNetwork() {
    runScript("ip -n $1 neighbour flush dev eth0 nud permanent", name);
  }

  void eraseDisk() {
    runScript("rm -rf \"$1\"", getDataDirectory());
  }

  void saveDisk() {
    runScript("rm -rf \"$2\"; cp -a \"$1\" \"$2\"", getDataDirectory(), diskCopy);
  }

  void restoreSavedDisk() {
    runScript("rm -rf \"$1\"; mv \"$2\" \"$1\"", getDataDirectory(), diskCopy);
  }

  /** Shrinks the file system to its contents. That is refused if they grow meanwhile. */
  void fillDisk() {
    runScript(
        """
        until mount -o remount,size=$(($(df --output=used -k "$1" | tail -n 1) + 4))k "$1"; do :; done
        ! cat /dev/zero >>"$1/filler"
        """,
        disk);
  }

  void freeDisk() {
    runScript("mount -o remount,size=$2 \"$1\"; rm -f \"$1/filler\"", disk, DISK_SIZE);
  }

  /**
   * Overwrites one byte near the start of each file that matches {@code pattern}, and returns the
   * number of files. Files may be deleted concurrently.
   */
  int corruptFiles(String pattern, Random random) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(getDataDirectory())) {
      files =
          paths
              .filter(disk.getFileSystem().getPathMatcher(pattern)::matches)
              .filter(Files::isRegularFile)
              .toList();
    } catch (UncheckedIOException _) {
      return 0;
    }
    int fileCount = 0;
    for (Path path : files) {
      try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
        long position = random.nextLong(Math.clamp(file.size(), 1, 4096));
        ByteBuffer value = ByteBuffer.allocate(1);
        if (file.read(value, position) == 1) {
          file.write(ByteBuffer.wrap(new byte[] {(byte) (value.get(0) ^ 0x10)}), position);
          fileCount++;
        }
      } catch (NoSuchFileException _) {
        // The node has deleted it since the listing.
      }
    }
    return fileCount;
  }

  @Override
  public String toString() {
    return name;
  }
}
