package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged metadata gives XX001, and never a table with other files. */
class DamagedMetadataTest {
  private static final int SYNC_MARKER_BYTES = 16;

  @TempDir Path directory;
  private final BlobStore blobStore = BlobStores.create(null);
  private String location = "";

  @BeforeEach
  void createTable() {
    TableStore store = new TableStore(blobStore);
    location =
        store.createTable(
            directory.toString(), List.of(TableColumn.of("id", DataType.BIGINT)), Map.of());
    location = store.prepareCommit(location, createAppend("a"));
    WrittenDeletionVector vector =
        new WrittenDeletionVector(
            directory + "/data/a",
            new DeletionVectorLocation(directory + "/data/vector", 4, 40, 10),
            1000);
    location =
        store.prepareCommit(
            location, new TableChange(List.of(), List.of(), List.of(vector), false));
    location = store.prepareCommit(location, createAppend("b"));
  }

  private TableChange createAppend(String fileName) {
    return TableChange.ofAppend(
        List.of(
            new WrittenFile(
                directory + "/data/" + fileName, 1000, 100, List.of(), List.of(), List.of())));
  }

  private List<Path> listFiles(String namePart) {
    return new TableStore(blobStore)
        .loadTable(location)
        .streamReadFiles()
        .map(Path::of)
        .filter(file -> file.getFileName().toString().contains(namePart))
        .toList();
  }

  private static void assertCorrupted(Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getSqlState()).isEqualTo(SqlState.DATA_CORRUPTED));
  }

  private static byte[] getSyncMarker(byte[] bytes) {
    return Arrays.copyOfRange(bytes, bytes.length - SYNC_MARKER_BYTES, bytes.length);
  }

  /**
   * Gives an Avro file a sync marker without a checksum, as other writers and earlier releases do.
   */
  private static void removeChecksum(Path file) throws IOException {
    String content = Files.readString(file, StandardCharsets.ISO_8859_1);
    String marker = content.substring(content.length() - SYNC_MARKER_BYTES);
    Files.writeString(
        file, content.replace(marker, "0123456789abcdef"), StandardCharsets.ISO_8859_1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesTruncatedManifestsAndManifestLists(boolean hasChecksums) throws IOException {
    assertThat(listFiles(".avro")).hasSize(4);
    for (Path file : listFiles(".avro")) {
      if (!hasChecksums) {
        removeChecksum(file);
      }
      byte[] bytes = Files.readAllBytes(file);
      int headerLength = Bytes.indexOf(bytes, getSyncMarker(bytes)) + SYNC_MARKER_BYTES;
      for (int length :
          List.of(bytes.length - 1, bytes.length - 30, headerLength + 1, headerLength, 100, 2, 0)) {
        Files.write(file, Arrays.copyOf(bytes, length));
        assertCorrupted(() -> listFiles(""));
        assertCorrupted(() ->
            new TableStore(blobStore)
                .prepareCommit(
                    location,
                    new TableChange(
                        List.of(),
                        List.of(directory + "/data/a", directory + "/data/b"),
                        List.of(),
                        false)));
        if (file.getFileName().toString().startsWith("snap-")) {
          assertCorrupted(
              () -> new TableStore(blobStore).prepareCommit(location, createAppend("c")));
        }
      }
      Files.write(file, bytes);
    }
    assertThat(new TableStore(blobStore).loadTable(location).countRows()).isEqualTo(190);
  }

  @Test
  void refusesInvertedBitsInEveryMetadataFile() throws IOException {
    assertThat(listFiles(".")).hasSize(5);
    for (Path file : listFiles(".")) {
      byte[] bytes = Files.readAllBytes(file);
      for (int index = bytes.length - 1; index >= 0; index -= index > bytes.length - 20 ? 1 : 61) {
        byte[] damaged = bytes.clone();
        damaged[index] ^= 1;
        Files.write(file, damaged);
        assertCorrupted(() -> listFiles(""));
      }
      Files.write(file, bytes);
    }
  }

  /** Iceberg's rewrite_table_path has left the old lengths in the manifest lists that it copies. */
  @Test
  void readsACompleteManifestWhoseRecordedLengthIsWrong() throws IOException {
    for (Path file : listFiles("-m")) {
      removeChecksum(file);
      String content = Files.readString(file, StandardCharsets.ISO_8859_1);
      // The header's key gets one byte shorter; its length is a zigzag varint.
      assertThat(content).contains("\034format-version");
      Files.writeString(
          file,
          content.replace("\034format-version", "\032formatversion"),
          StandardCharsets.ISO_8859_1);
    }
    assertThat(new TableStore(blobStore).loadTable(location).listDataFiles()).hasSize(2);
  }

  @Test
  void refusesToRegisterATableThatListsAFileTwice() {
    TableStore store = new TableStore(blobStore);
    String duplicated = store.prepareCommit(location, createAppend("b"));
    assertThatThrownBy(() -> store.registerTable(directory + "/registered", duplicated))
        .hasMessageContainingAll("/data/b", "more than once");
  }

  /** Trino permits one alphanumeric part between the UUID and the extension. */
  @Test
  void namesMetadataFilesAsTrinoRequires() {
    assertThat(location).matches(".*/\\d+-[-\\p{XDigit}]+\\.\\p{Alnum}+\\.metadata\\.json");
  }

  @Test
  void verifiesANameWithAnUnderscoreBeforeItsChecksum() throws IOException {
    Path file = Files.move(Path.of(location), Path.of(location.replace(".crc32c", ".crc32c_")));
    assertThat(new TableStore(blobStore).loadTable(file.toString()).countRows()).isEqualTo(190);

    Files.writeString(file, Files.readString(file) + " ");

    assertCorrupted(() -> new TableStore(blobStore).loadTable(file.toString()));
  }
}
