package io.crossdock.metadata.raft;

import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.crossdock.metadata.CommandParts;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.LogLineage;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterConfig.StartupMode;
import io.crossdock.metadata.MasterSet;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.TestConfigs;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStores;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
@Timeout(180)
class RaftMetadataLogTest {
  record Counter(int value) {}

  record Padding(String text) {}

  record PathList(List<String> paths) {}

  private static final Keyspace<PathList> PATH_LISTS = new Keyspace<>("path_lists", PathList.class);
  private static final Keyspace<Padding> PADDINGS = new Keyspace<>("paddings", Padding.class);
  private static final Keyspace<Counter> COUNTERS = new Keyspace<>("counters", Counter.class);
  private static final List<String> NAMES = List.of("a", "b", "c");

  @TempDir Path directory;
  private final Map<String, NodeAddress> addresses = TestConfigs.allocateAddresses(NAMES);
  private final Map<String, RaftMetadataLog> logs = new HashMap<>();
  private final Map<String, NettyTransport> transports = new HashMap<>();

  @BeforeEach
  void createCluster() throws IOException {
    for (String name : NAMES) {
      startMaster(name, StartupMode.CREATE_CLUSTER);
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    for (String name : List.copyOf(logs.keySet())) {
      stopMaster(name);
    }
  }

  @Test
  void serializesConcurrentUpdatesAndSurvivesLeaderLoss() throws IOException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      NAMES.forEach(name -> executor.execute(() -> incrementCounter(name, 20)));
    }
    NAMES.forEach(name -> assertThat(readCounter(name)).isEqualTo(60));

    stopMaster(logs.get("a").findLeaderName().orElseThrow());
    List<String> survivors = List.copyOf(logs.keySet());
    incrementCounter(survivors.getFirst(), 1);
    assertThat(readCounter(survivors.getLast())).isEqualTo(61);
  }

  @Test
  void keepsItsQuorumWhileTheSharedEventLoopsAreBlocked() throws InterruptedException {
    NAMES.forEach(name -> incrementCounter(name, 1));
    CountDownLatch blockedLoops = new CountDownLatch(NAMES.size());
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    for (NettyTransport transport : transports.values()) {
      transport.registerHandler(
          Padding.class,
          (_, _) -> {
            blockedLoops.countDown();
            release.join();
          });
      transport.getConnection(transport.getLocalAddress()).send(Lane.CONTROL, new Padding(""));
    }
    try {
      blockedLoops.await();
      NAMES.forEach(name -> assertThat(readCounter(name)).isEqualTo(3));
      incrementCounter(logs.get("a").findLeaderName().orElseThrow(), 1);
      NAMES.forEach(name -> assertThat(readCounter(name)).isEqualTo(4));
    } finally {
      release.complete(true);
    }
  }

  @Test
  void restartsFromSnapshotsAndRefillsAnEmptyDisk() throws IOException {
    incrementCounter("a", 60);
    stopCluster();
    MoreFiles.deleteRecursively(directory.resolve("c"), RecursiveDeleteOption.ALLOW_INSECURE);
    for (String name : NAMES) {
      startMaster(name, StartupMode.JOIN);
    }
    assertThat(readCounter("c")).isEqualTo(60);
    incrementCounter("c", 60);

    // The leader now has a stale match index for the follower that loses its disk.
    String follower =
        NAMES.stream().filter(name -> !logs.get(name).isLeader()).findFirst().orElseThrow();
    stopMaster(follower);
    MoreFiles.deleteRecursively(directory.resolve(follower), RecursiveDeleteOption.ALLOW_INSECURE);
    startMaster(follower, StartupMode.JOIN);
    assertThat(readCounter(follower)).isEqualTo(120);

    stopMaster(
        NAMES.stream()
            .filter(name -> !name.equals(follower) && !logs.get(name).isLeader())
            .findFirst()
            .orElseThrow());
    incrementCounter(follower, 1);
    assertThat(readCounter(follower)).isEqualTo(121);
  }

  @Test
  void corruptLogOrSnapshotIsCopiedFromThePeers() throws IOException {
    int expected = 0;
    for (String fileNamePattern : List.of("log_.*", "snapshot\\.[0-9_]+")) {
      incrementCounter("a", 20);
      expected += 20;
      assertThat(readCounter("c")).isEqualTo(expected);
      stopMaster("c");
      try (Stream<Path> paths = Files.walk(directory.resolve("c/raft"))) {
        for (Path file :
            paths.filter(path -> path.getFileName().toString().matches(fileNamePattern)).toList()) {
          // The name of the keyspace is inside the checksummed bytes of an entry or a snapshot.
          Files.writeString(
              file,
              Files.readString(file, StandardCharsets.ISO_8859_1).replace("counters", "countorz"),
              StandardCharsets.ISO_8859_1);
        }
      }
      startMaster("c", StartupMode.JOIN);
      assertThat(readCounter("c")).isEqualTo(expected);
    }
    assertThat(directory.resolve("c").toFile().list((_, name) -> name.startsWith("raft-corrupt-")))
        .hasSize(2);
  }

  @Test
  void rolledBackDiskDoesNotElectALaggingLeader() throws Exception {
    incrementCounter("a", 5);
    NAMES.forEach(name -> assertThat(readCounter(name)).isEqualTo(5));
    stopMaster("c");
    copyDirectory(directory.resolve("b"), directory.resolve("backup"));
    incrementCounter("a", 10);
    stopMaster("a");
    stopMaster("b");
    MoreFiles.deleteRecursively(directory.resolve("b"), RecursiveDeleteOption.ALLOW_INSECURE);
    Files.move(directory.resolve("backup"), directory.resolve("b"));

    // b and c are a quorum, and neither has the last 10 acknowledged increments.
    startMaster("b", StartupMode.JOIN);
    startMaster("c", StartupMode.JOIN);
    Thread.sleep(3000);
    assertThat(logs.get("b").findLeaderName()).isEmpty();

    startMaster("a", StartupMode.JOIN);
    NAMES.forEach(name -> assertThat(readCounter(name)).isEqualTo(15));
  }

  @ParameterizedTest
  @ValueSource(strings = {"unreadable digest", "missing snapshot"})
  void logWithoutItsSnapshotIsCopiedFromThePeers(String damage) throws IOException {
    writeLargeEntries("a", 3);
    incrementCounter("a", 80);
    assertThat(readCounter("c")).isEqualTo(80);
    waitUntil(() -> listFiles("c", "current", "log_0-.*").isEmpty());
    stopMaster("c");
    for (File file : listFiles("c", "sm", "snapshot.*")) {
      if (damage.equals("missing snapshot")) {
        Files.delete(file.toPath());
      } else if (file.getName().endsWith(".md5")) {
        Files.writeString(file.toPath(), "!" + Files.readString(file.toPath()).substring(1));
      }
    }

    startMaster("c", StartupMode.JOIN);
    assertThat(readCounter("c")).isEqualTo(80);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft-meta", "raft-meta.conf", "snapshot.*md5"})
  void filesThatAFullDiskHasEmptiedAreRestoredOnAllMasters(String namePattern) throws IOException {
    incrementCounter("a", 40);
    NAMES.forEach(this::readCounter);
    stopCluster();
    for (String name : NAMES) {
      truncateFiles(name, namePattern);
      startMaster(name, StartupMode.JOIN);
      assertThat(directory.resolve(name).toFile().list())
          .noneMatch(file -> file.contains("corrupt"));
    }
    incrementCounter("b", 1);
    NAMES.forEach(name -> assertThat(readCounter(name)).isEqualTo(41));
  }

  @Test
  void singleMasterWithoutItsTermContinuesAfterTheTermOfItsLog() throws IOException {
    startSingleMaster("single");
    for (int startCount = 1; startCount <= 3; startCount++) {
      incrementCounter("single", 1);
      assertThat(readCounter("single")).isEqualTo(startCount);
      assertThat(logs.get("single").getReplicas().getLocalStatus().position().lastEntryTerm())
          .isGreaterThanOrEqualTo(startCount);
      stopMaster("single");
      truncateFiles("single", "raft-meta");
      startMaster("single", StartupMode.JOIN);
    }
  }

  @Test
  void logsThatWereDiscardedForAnEmptyDigestAreUsedAgain() throws IOException {
    incrementCounter("a", 40);
    NAMES.forEach(this::readCounter);
    stopCluster();
    for (String name : NAMES) {
      truncateFiles(name, "snapshot.*md5");
      Files.move(directory.resolve(name, "raft"), directory.resolve(name, "raft-corrupt-1"));
      Files.createDirectories(getGroupDirectory(name).resolve("current"));
      startMaster(name, StartupMode.JOIN);
    }
    NAMES.forEach(name -> assertThat(readCounter(name)).isEqualTo(40));
  }

  @Test
  void logIsNotPurgedWhileItsConfigurationIsNotStored() throws IOException {
    String follower = selectFollower();
    // An election would write the file again.
    waitUntil(() -> {
      incrementCounter(selectOtherMaster(follower), 1);
      if (logs.get(follower).findFailure().isPresent()) {
        return true;
      }
      listFiles(follower, "current", "raft-meta.conf").forEach(RaftMetadataLogTest::truncateFile);
      return false;
    });
    assertThat(logs.get(follower).findFailure().orElseThrow())
        .hasMessageContaining("raft-meta.conf");
  }

  @Test
  void emptyMasterOfTwoCatchesUp() throws IOException {
    stopCluster();
    addresses.clear();
    addresses.putAll(TestConfigs.allocateAddresses(List.of("x", "y")));
    startMaster("x", StartupMode.CREATE_CLUSTER);
    startMaster("y", StartupMode.CREATE_CLUSTER);
    incrementCounter("x", 5);
    stopCluster();
    MoreFiles.deleteRecursively(directory.resolve("y"), RecursiveDeleteOption.ALLOW_INSECURE);
    startMaster("x", StartupMode.JOIN);
    startMaster("y", StartupMode.JOIN);
    assertThat(readCounter("y")).isEqualTo(5);
  }

  @Test
  void twoEmptyMastersOfThreeElectNoLeader() throws Exception {
    incrementCounter("a", 5);
    stopCluster();
    for (String name : List.of("b", "c")) {
      MoreFiles.deleteRecursively(directory.resolve(name), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    for (String name : NAMES) {
      startMaster(name, StartupMode.JOIN);
    }
    checkExcluded("a");
  }

  @Test
  void diskOfASingleMasterFromBeforeTheAdditionsCatchesUp() throws Exception {
    startSingleMaster("x");
    incrementCounter("x", 1);
    stopMaster("x");
    copyDirectory(directory.resolve("x"), directory.resolve("old"));
    startMaster("x", StartupMode.JOIN);
    for (String name : List.of("y", "z")) {
      addresses.putAll(TestConfigs.allocateAddresses(List.of(name)));
      startMaster(name, StartupMode.JOIN);
      logs.get("x").update(new MasterSet(addresses, Set.of())::writeTo);
      waitForVoters(addresses.keySet());
    }
    incrementCounter("x", 1);
    List.of("y", "z").forEach(this::readCounter);
    stopMaster("x");
    MoreFiles.deleteRecursively(directory.resolve("x"), RecursiveDeleteOption.ALLOW_INSECURE);
    Files.move(directory.resolve("old"), directory.resolve("x"));

    startMaster("x", StartupMode.JOIN);
    assertThat(directory.resolve("x").toFile().list())
        .anyMatch(name -> name.startsWith("raft-outdated-"));
    assertThat(readCounter("x")).isEqualTo(2);
  }

  @Test
  void singleMasterWaitsForNoDroppedMasterAndKeepsItsLogBesideAnEmptyOne() throws IOException {
    startSingleMaster("x");
    incrementCounter("x", 1);
    logs.get("x").update(new MasterSet(addresses, Set.of("dropped"))::writeTo);
    stopMaster("x");
    addresses.putAll(TestConfigs.allocateAddresses(List.of("dropped", "empty")));
    startMaster("empty", StartupMode.JOIN);
    startMaster("x", StartupMode.JOIN);
    assertThat(readCounter("x")).isEqualTo(1);
  }

  private void startSingleMaster(String name) throws IOException {
    stopCluster();
    addresses.clear();
    addresses.putAll(TestConfigs.allocateAddresses(List.of(name)));
    startMaster(name, StartupMode.CREATE_CLUSTER);
  }

  private void truncateFiles(String masterName, String namePattern) {
    List<File> files = new ArrayList<>(listFiles(masterName, "current", namePattern));
    files.addAll(listFiles(masterName, "sm", namePattern));
    assertThat(files).isNotEmpty();
    files.forEach(RaftMetadataLogTest::truncateFile);
  }

  private static void truncateFile(File file) {
    try {
      Files.write(file.toPath(), new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void commitsChangeThatExceedsALogEntry() throws IOException {
    MetadataLog log = logs.get(selectFollower());
    List<String> paths = IntStream.range(0, 90_000).mapToObj("%0100d"::formatted).toList();
    for (boolean hasConflict : List.of(true, false)) {
      MetadataTransaction transaction = new MetadataTransaction(log.readSnapshot());
      assertThat(transaction.get(COUNTERS, "key")).isPresent();
      Lists.partition(paths, 10_000)
          .forEach(part -> transaction.put(PATH_LISTS, part.getFirst(), new PathList(part)));
      if (hasConflict) {
        incrementCounter("a", 1);
      }
      assertThat(log.commit(transaction)).isNotEqualTo(hasConflict);
      assertThat(log.readSnapshot().list(CommandParts.KEYSPACE)).isEmpty();
    }
    stopMaster("c");
    startMaster("c", StartupMode.JOIN);
    for (String name : NAMES) {
      assertThat(
              logs.get(name).readSnapshot().list(PATH_LISTS).values().stream()
                  .flatMap(list -> list.paths().stream())
                  .sorted()
                  .toList())
          .isEqualTo(paths);
    }
  }

  @Test
  void logOfAnotherHistoryIsRefused() throws IOException {
    logs.get("a").update(transaction -> LogLineage.addMarker(transaction, "a"));
    incrementCounter("c", 60);
    stopCluster();
    Files.move(directory.resolve("c"), directory.resolve("foreign"));
    for (String name : List.of("a", "b")) {
      MoreFiles.deleteRecursively(directory.resolve(name), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    createCluster();
    logs.get("a").update(transaction -> LogLineage.addMarker(transaction, "a"));
    incrementCounter("b", 5);
    stopMaster("c");
    MoreFiles.deleteRecursively(directory.resolve("c"), RecursiveDeleteOption.ALLOW_INSECURE);
    Files.move(directory.resolve("foreign"), directory.resolve("c"));

    startMaster("c", StartupMode.JOIN);
    waitUntil(() ->
        logs.get("c").findFailure().isPresent() || logs.get("c").findLeaderName().isPresent());
    assertThat(logs.get("c").findLeaderName()).isEmpty();
    assertThat(logs.get("c").findFailure().orElseThrow()).hasMessageContaining("another cluster");
    assertThat(readCounter("a")).isEqualTo(5);
  }

  @Test
  void failedLogWriteIsReported() throws IOException {
    String follower = selectFollower();
    for (int index = 1; index < 100; index++) {
      // A dangling link makes the creation of the next segment fail.
      Path segment = getGroupDirectory(follower).resolve("current/log_inprogress_" + index);
      if (!Files.exists(segment)) {
        Files.createSymbolicLink(segment, directory.resolve("missing/segment"));
      }
    }
    writeLargeEntries(selectOtherMaster(follower), 3);

    waitUntil(() -> logs.get(follower).findFailure().isPresent());
    assertThat(logs.get(follower).findFailure().orElseThrow())
        .hasMessageContaining("the metadata log in");
  }

  @Test
  void failedSnapshotIsReported() throws IOException {
    String follower = selectFollower();
    Files.createDirectories(getGroupDirectory(follower).resolve("sm/partial-image/child"));
    incrementCounter(selectOtherMaster(follower), 40);

    waitUntil(() -> logs.get(follower).findFailure().isPresent());
    assertThat(logs.get(follower).findFailure().orElseThrow())
        .hasMessageContaining("partial-image");
  }

  @Test
  void followerCatchesUpOverLinkThatIsSlowerThanTheCallTimeout() throws IOException {
    String follower = selectFollower();
    stopMaster(follower);
    writeLargeEntries(selectOtherMaster(follower), 2);
    incrementCounter(selectOtherMaster(follower), 1);

    startMaster(follower, StartupMode.JOIN, new NodeAddress("127.0.0.1", 0));
    try (ThrottlingProxy _ =
        new ThrottlingProxy(
            addresses.get(follower).port(),
            transports.get(follower).getLocalAddress().port(),
            1_250_000)) {
      waitUntil(() ->
          logs.get(follower)
              .getLocalSnapshot()
              .get(COUNTERS, "key")
              .equals(Optional.of(new Counter(2))));
      assertThat(readCounter(follower)).isEqualTo(2);
    }
  }

  @Test
  void stoppedMasterRejoinsWhileAnotherIsDownUnlessItsDiskIsOld() throws Exception {
    enableWitnesses();
    crashMaster("c");
    copyDirectory(directory.resolve("b"), directory.resolve("old"));
    incrementCounter("a", 10);
    stopMaster("b");
    Files.move(directory.resolve("b"), directory.resolve("intact"));
    Files.move(directory.resolve("old"), directory.resolve("b"));
    startMaster("b", StartupMode.JOIN);
    checkExcluded("b");
    stopMaster("b");

    Files.move(directory.resolve("b"), directory.resolve("old"));
    Files.move(directory.resolve("intact"), directory.resolve("b"));
    startMaster("b", StartupMode.JOIN);
    incrementCounter("b", 1);
    assertThat(readCounter("a")).isEqualTo(12);
    assertThat(readRestriction("b")).isEmpty();
  }

  @Test
  void crashedMasterRejoinsOnlyWithItsRecordedPartner() throws Exception {
    enableWitnesses();
    stopMaster("c");
    waitUntil(() -> readRestriction("a").isPresent() && readRestriction("b").isPresent());
    incrementCounter("b", 1);
    copyDirectory(directory.resolve("b"), directory.resolve("old"));
    incrementCounter("a", 10);
    crashMaster("a");
    crashMaster("b");
    Files.move(directory.resolve("b"), directory.resolve("lost"));
    Files.move(directory.resolve("old"), directory.resolve("b"));

    // b and c are a quorum, and neither has the last 10 increments.
    startMaster("b", StartupMode.JOIN);
    startMaster("c", StartupMode.JOIN);
    checkExcluded("b");
    crashMaster("c");
    stopMaster("b");

    startMaster("a", StartupMode.JOIN);
    startMaster("b", StartupMode.JOIN);
    assertThat(readCounter("b")).isEqualTo(12);
  }

  @Test
  void returningMasterRevokesTheRestrictions() throws IOException {
    enableWitnesses();
    crashMaster("c");
    waitUntil(() -> readRestriction("a").isPresent() && readRestriction("b").isPresent());
    startMaster("c", StartupMode.JOIN);
    incrementCounter("c", 1);
    crashMaster("a");
    incrementCounter("b", 1);
    assertThat(readCounter("c")).isEqualTo(3);
  }

  @Test
  void replacesEveryMasterDespiteLeaderCrashes() throws IOException {
    incrementCounter("a", 80);
    Map<String, NodeAddress> members = new HashMap<>(addresses);
    Set<String> droppedNames = new HashSet<>();
    int expected = 80;
    for (String oldName : NAMES) {
      String newName = oldName + "2";
      addresses.putAll(TestConfigs.allocateAddresses(List.of(newName)));
      startMaster(newName, StartupMode.JOIN);
      members.put(newName, addresses.get(newName));
      logs.get(oldName).update(new MasterSet(members, droppedNames)::writeTo);
      String leaderName = logs.get(oldName).findLeaderName().orElse(oldName);
      crashMaster(leaderName);
      startMaster(leaderName, StartupMode.JOIN);
      waitForVoters(members.keySet());

      members.remove(oldName);
      droppedNames.add(oldName);
      logs.get(newName).update(new MasterSet(members, droppedNames)::writeTo);
      waitForVoters(members.keySet());
      waitUntil(() -> logs.get(oldName).findFailure().toString().contains("was dropped"));
      crashMaster(oldName);
      incrementCounter(newName, 1);
      assertThat(readCounter(newName)).isEqualTo(++expected);
    }

    // The empty master's configuration lacks b2.
    crashMaster("a2");
    Files.move(directory.resolve("a2"), directory.resolve("lost"));
    addresses.remove("b2");
    startMaster("a2", StartupMode.JOIN);
    assertThat(readCounter("a2")).isEqualTo(expected);
    startMaster("a", StartupMode.JOIN);
    waitUntil(() -> logs.get("a").findFailure().toString().contains("was dropped"));
  }

  private void waitForVoters(Set<String> names) {
    waitUntil(() ->
        names.stream()
            .allMatch(name ->
                logs.get(name).getReplicas().findCommittedVoters().equals(Optional.of(names))));
  }

  private void enableWitnesses() {
    incrementCounter("a", 1);
    NAMES.forEach(this::readCounter);
    logs.values().forEach(log -> log.getReplicas().enableWitness());
  }

  /** Waits for longer than a master takes to consult its witness. */
  private void checkExcluded(String name) throws InterruptedException {
    Thread.sleep(6000);
    assertThat(logs.get(name).findLeaderName()).isEmpty();
  }

  private Optional<RecoveryWitness.Restriction> readRestriction(String name) {
    try {
      return new RecoveryWitness(
              TestConfigs.buildConfig(name, addresses, directory, StartupMode.JOIN),
              BlobStores.create(null))
          .readRestriction();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void crashMaster(String name) throws IOException {
    logs.get(name).getReplicas().disableWitness();
    stopMaster(name);
  }

  /** Increments the counter, and returns a follower that has applied that. */
  private String selectFollower() {
    incrementCounter("a", 1);
    NAMES.forEach(this::readCounter);
    return NAMES.stream().filter(name -> !logs.get(name).isLeader()).findFirst().orElseThrow();
  }

  private static String selectOtherMaster(String masterName) {
    return NAMES.get((NAMES.indexOf(masterName) + 1) % NAMES.size());
  }

  /** Three such entries do not fit in one log segment. */
  private void writeLargeEntries(String masterName, int count) {
    for (int i = 0; i < count; i++) {
      Padding padding = new Padding(String.valueOf(i).repeat(5_800_000));
      logs.get(masterName).update(transaction -> transaction.put(PADDINGS, "key", padding));
    }
  }

  private Path getGroupDirectory(String masterName) {
    return directory.resolve(masterName, "raft", RaftMetadataLog.GROUP_ID.getUuid().toString());
  }

  private List<File> listFiles(String masterName, String subdirectory, String namePattern) {
    return List.of(
        getGroupDirectory(masterName)
            .resolve(subdirectory)
            .toFile()
            .listFiles((_, name) -> name.matches(namePattern)));
  }

  private void startMaster(String name, StartupMode mode) throws IOException {
    startMaster(name, mode, addresses.get(name));
  }

  private void startMaster(String name, StartupMode mode, NodeAddress bindAddress)
      throws IOException {
    MasterConfig config = TestConfigs.buildConfig(name, addresses, directory, mode);
    transports.put(
        name, NettyTransport.bind(new TransportConfig(bindAddress, config.nodeSecret(), 1)));
    logs.put(name, new RaftMetadataLog(config, transports.get(name), BlobStores.create(null), 32));
    transports.get(name).startAccepting();
  }

  private void stopMaster(String name) throws IOException {
    transports.remove(name).close();
    logs.remove(name).close();
  }

  private void incrementCounter(String masterName, int count) {
    for (int i = 0; i < count; i++) {
      logs.get(masterName)
          .update(transaction ->
              transaction.put(
                  COUNTERS,
                  "key",
                  new Counter(transaction.get(COUNTERS, "key").map(Counter::value).orElse(0) + 1)));
    }
  }

  private int readCounter(String masterName) {
    return logs.get(masterName).readSnapshot().get(COUNTERS, "key").orElseThrow().value();
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
