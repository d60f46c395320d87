package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableHistoryTest {
  @TempDir Path directory;
  private final BlobStore blobStore = BlobStores.create(null);
  private final TableStore store = new TableStore(blobStore);
  private final Set<String> undeletedDataFiles = new HashSet<>();
  private final TreeSet<String> liveFiles = new TreeSet<>();
  private final Map<String, Set<String>> liveFilesByVersion = new HashMap<>();
  private String location = "";
  private int fileCount;

  @BeforeEach
  void createTable() {
    location =
        store.createTable(
            directory.toString(), List.of(TableColumn.of("id", DataType.BIGINT)), Map.of());
  }

  /** Returns a change that adds one file, and applies it to the model. */
  private TableChange createChange(List<String> removedPaths, boolean replacesAllFiles) {
    String path = directory + "/data/" + fileCount++;
    liveFiles.removeIf(file -> replacesAllFiles || removedPaths.contains(file));
    liveFiles.add(path);
    undeletedDataFiles.add(path);
    return new TableChange(
        List.of(new WrittenFile(path, 1, 1, List.of(), List.of(), List.of())),
        removedPaths,
        List.of(),
        replacesAllFiles);
  }

  private void commitVersion(TableStore.PreparedVersion version) throws IOException {
    location = version.metadataLocation();
    liveFilesByVersion.put(location, Set.copyOf(liveFiles));
    version.unreferencedFiles().forEach(undeletedDataFiles::remove);
    blobStore.deleteAll(version.unreferencedFiles());
  }

  private void commitEdit(TableEdit edit) throws IOException {
    commitVersion(store.prepareEdit(location, edit, true));
  }

  private List<RestorePoint> listVersions() {
    return store.loadTable(location).getHistory().listVersions();
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "3,true"})
  void keepsExactlyTheFilesOfRetainedVersions(int seed, boolean setsRetention) throws IOException {
    if (setsRetention) {
      commitEdit(new TableEdit.SetOptions(Map.of("snapshot_retention", "1 hour")));
    }
    Random random = new Random(seed);
    commitEdit(new TableEdit.WriteFiles(createChange(List.of(), false)));
    for (int step = 0; step < 200; step++) {
      RestorePoint point = listVersions().get(random.nextInt(listVersions().size()));
      List<String> oneFile = List.of(List.copyOf(liveFiles).get(random.nextInt(liveFiles.size())));
      switch (random.nextInt(30)) {
        case 0 -> commitEdit(new TableEdit.WriteFiles(createChange(List.of(), true)));
        case 1, 2, 3, 4 -> commitEdit(new TableEdit.WriteFiles(createChange(oneFile, false)));
        case 5, 6, 7 -> commitEdit(new TableEdit.WriteFiles(createChange(List.of(), false)));
        case 8, 9 -> {
          liveFiles.clear();
          liveFiles.addAll(liveFilesByVersion.get(point.metadataLocation()));
          commitEdit(new TableEdit.RollBack(point, true));
        }
        case 10, 11 -> commitEdit(new TableEdit.ExpireSnapshots(point.validFrom()));
        case 12, 13, 14 ->
            commitVersion(
                store.prepareCompaction(
                    location, createChange(List.of(), false), createChange(oneFile, false), 3));
        default ->
            commitVersion(
                store.prepareCommitAndExpire(
                    location, createChange(List.of(), false), 1 + random.nextInt(8)));
      }
      for (RestorePoint version : listVersions()) {
        assertThat(undeletedDataFiles)
            .containsAll(liveFilesByVersion.get(version.metadataLocation()));
      }
      if (step % 10 == 0) {
        TableStore reader = new TableStore(blobStore);
        for (RestorePoint version : listVersions()) {
          assertThat(reader.loadTable(version.metadataLocation()).listDataFiles())
              .extracting(DataFileInfo::path)
              .containsExactlyInAnyOrderElementsOf(
                  liveFilesByVersion.get(version.metadataLocation()));
        }
      }
    }
    commitEdit(new TableEdit.ExpireSnapshots(Instant.MAX));
    Set<String> remainingFiles = new HashSet<>(undeletedDataFiles);
    blobStore.list(directory.toString()).stream()
        .map(BlobInfo::location)
        .forEach(remainingFiles::add);
    assertThat(remainingFiles)
        .isEqualTo(store.loadTable(location).streamReadFiles().collect(Collectors.toSet()));
  }

  @Test
  void transactionsAddOneSnapshotEachAndKeepTheirFiles() throws IOException {
    commitEdit(new TableEdit.SetOptions(Map.of("snapshot_retention", "1 hour")));
    Random random = new Random(1);
    List<Set<String>> committedFiles = new ArrayList<>();
    for (int transactionIndex = 0; transactionIndex < 30; transactionIndex++) {
      for (int statementIndex = 0; statementIndex < 3; statementIndex++) {
        List<String> removedPaths =
            liveFiles.stream().filter(_ -> random.nextInt(3 * liveFiles.size()) == 0).toList();
        TableChange change =
            random.nextInt(20) == 0
                ? createChange(List.of(), true)
                : createChange(removedPaths, false);
        commitVersion(
            store.prepareEdit(location, new TableEdit.WriteFiles(change), statementIndex == 0));
      }
      committedFiles.add(Set.copyOf(liveFiles));
      IcebergTable table = new TableStore(blobStore).loadTable(location);
      assertThat(table.listDataFiles())
          .extracting(DataFileInfo::path)
          .containsExactlyInAnyOrderElementsOf(liveFiles);
      assertThat(table.getMetadata().snapshots())
          .hasSameSizeAs(committedFiles)
          .allMatch(snapshot ->
              snapshot.parentId() == null
                  || table.getMetadata().snapshot(snapshot.parentId()) != null);
      assertThat(undeletedDataFiles)
          .isEqualTo(committedFiles.stream().flatMap(Set::stream).collect(Collectors.toSet()));
    }
    commitEdit(new TableEdit.ExpireSnapshots(Instant.MAX));
    assertThat(undeletedDataFiles).isEqualTo(liveFiles);
  }

  @Test
  void transactionKeepsTheFilesOfARollbackTargetWhoseRestorePointExpires() throws IOException {
    commitEdit(new TableEdit.SetOptions(Map.of("snapshot_retention", "1 hour")));
    commitEdit(new TableEdit.WriteFiles(createChange(List.of(), false)));
    String firstFile = liveFiles.first();
    for (int i = 0; i < 2; i++) {
      commitEdit(new TableEdit.WriteFiles(createChange(List.of(), false)));
    }
    RestorePoint target = listVersions().getFirst();
    commitEdit(new TableEdit.RollBack(target, false));
    for (TableEdit edit :
        List.of(
            new TableEdit.ExpireSnapshots(TableHistory.getEnd(target)),
            new TableEdit.WriteFiles(createChange(List.of(), false)))) {
      commitVersion(store.prepareEdit(location, edit, false));
    }
    commitEdit(new TableEdit.ExpireSnapshots(Instant.MAX));

    assertThat(undeletedDataFiles).contains(firstFile);
  }

  @Test
  void keepsTheVersionBeforeAnOverwriteThroughManyAppendsAndStreamCommits() throws IOException {
    for (int i = 0; i < 3; i++) {
      commitEdit(new TableEdit.WriteFiles(createChange(List.of(), false)));
    }
    String overwritten = location;
    commitEdit(new TableEdit.WriteFiles(createChange(List.of(), true)));
    for (int i = 0; i < TableHistory.MAX_POINT_COUNT + 10; i++) {
      commitEdit(new TableEdit.WriteFiles(createChange(List.of(), false)));
      commitVersion(store.prepareCommitAndExpire(location, createChange(List.of(), false), 1));
    }
    assertThat(listVersions()).extracting(RestorePoint::metadataLocation).contains(overwritten);
    assertThat(store.loadTable(location).getMetadata().snapshots())
        .hasSize(TableHistory.MAX_POINT_COUNT + 1);
  }

  @Test
  void expiryDeletesTheMetadataOfUncommittedAttempts() throws IOException {
    commitEdit(new TableEdit.WriteFiles(createChange(List.of(), false)));
    String uncommittedLocation = location;
    for (int i = 0; i < 4; i++) {
      uncommittedLocation =
          store.prepareCommit(uncommittedLocation, createChange(List.of(), false));
    }
    commitEdit(new TableEdit.WriteFiles(createChange(List.of(), false)));
    commitEdit(new TableEdit.ExpireSnapshots(Instant.MAX));
    assertThat(blobStore.list(directory.toString()))
        .extracting(BlobInfo::location)
        .containsExactlyInAnyOrderElementsOf(
            store
                .loadTable(location)
                .streamReadFiles()
                .filter(file -> !liveFiles.contains(file))
                .toList());
  }

  @Test
  void expiryDeletesThePartialMetadataFileOfAKilledMaster() throws IOException {
    commitEdit(new TableEdit.WriteFiles(createChange(List.of(), false)));
    Path partialFile =
        Files.writeString(Path.of(location).resolveSibling(".a.uncommitted"), "bound");
    commitEdit(new TableEdit.ExpireSnapshots(Instant.MAX));
    assertThat(partialFile).doesNotExist();
  }

  @Test
  void streamDeletesTheManifestsOfAnAbortedCheckpoint() throws IOException {
    List<String> abortedFiles =
        store
            .loadTable(store.prepareCommit(location, createChange(List.of(), false)))
            .streamReadFiles()
            .filter(file -> file.endsWith(".avro"))
            .toList();
    assertThat(abortedFiles).hasSize(2);
    for (int i = 0; i < 130; i++) {
      TableStore.PreparedVersion version =
          store.prepareCommitAndExpire(location, createChange(List.of(), false), 2);
      blobStore.deleteAll(version.unreferencedFiles());
      location = version.metadataLocation();
    }
    assertThat(abortedFiles).noneMatch(file -> Files.exists(Path.of(file)));
    assertThat(new TableStore(blobStore).loadTable(location).listDataFiles()).hasSize(130);
  }

  /** Writes the current version again as a master whose clock is an hour ahead would have. */
  private void advanceTimestamps() throws IOException {
    Duration offset = Duration.ofHours(1);
    Instant start = listVersions().getLast().validFrom();
    String json =
        Pattern.compile("(?<=\"(?:last-updated|timestamp)-ms\":)\\d+")
            .matcher(Files.readString(Path.of(location)))
            .replaceAll(time -> Long.toString(Long.parseLong(time.group()) + offset.toMillis()))
            .replace(start.toString(), start.plus(offset).toString());
    location =
        "%s/metadata/%d-ahead.metadata.json"
            .formatted(directory, StagedTable.parseVersion(location));
    Files.writeString(Path.of(location), json);
  }

  @Test
  void commitsAfterAVersionFromAClockThatIsAhead() throws IOException {
    commitEdit(new TableEdit.WriteFiles(createChange(List.of(), false)));
    for (TableEdit edit :
        List.of(
            new TableEdit.WriteFiles(createChange(List.of(), false)),
            new TableEdit.AddColumn(TableColumn.of("note", DataType.TEXT)),
            new TableEdit.WriteFiles(createChange(List.of(), true)),
            new TableEdit.RollBack(listVersions().getFirst(), false))) {
      advanceTimestamps();
      commitEdit(edit);
      assertThat(listVersions().getLast().validFrom()).isBeforeOrEqualTo(Instant.now());
    }
    advanceTimestamps();
    assertThat(
            store.loadTable(store.registerTable(directory + "/registered", location)).countRows())
        .isEqualTo(1);
    commitVersion(store.prepareCommitAndExpire(location, createChange(List.of(), false), 1));
    assertThat(listVersions()).hasSize(5);
    assertThat(listVersions().getLast().validFrom()).isBeforeOrEqualTo(Instant.now());
    assertThat(new TableStore(blobStore).loadTable(location).countRows()).isEqualTo(2);
  }

  @Test
  void explicitRetentionKeepsTheSnapshotsOfStreamCommitsUntilAnErasure() throws IOException {
    commitEdit(new TableEdit.SetOptions(Map.of("snapshot_retention", "1 hour")));
    for (int i = 0; i < 12; i++) {
      commitVersion(store.prepareCommitAndExpire(location, createChange(List.of(), false), 2));
    }
    assertThat(store.loadTable(location).getMetadata().snapshots()).hasSize(12);

    commitEdit(new TableEdit.ExpireSnapshots(Instant.MAX));

    assertThat(store.loadTable(location).getMetadata().snapshots()).hasSize(1);
  }
}
