package io.crossdock.scheduler.derived;

import com.google.common.collect.Maps;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.scan.SplitSelection;
import io.crossdock.plan.table.FileId;
import io.crossdock.scheduler.stage.FileIds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The data files of one table version, by path and by id. A later version shares the maps of an
 * earlier one, so it costs only the blocks that have changed. Immutable.
 */
final class FileIndex {
  /** The shared maps are built again when the changes exceed this part of them. */
  private static final int FILES_PER_CHANGED_FILE = 8;

  /** {@code blockId} names the block that lists the file. */
  record IndexedFile(
      FileId id,
      String path,
      long contentVersion,
      long rowCount,
      long sequenceNumber,
      long blockId) {}

  private record FileMaps(Map<String, IndexedFile> byPath, Map<FileId, IndexedFile> byId) {
    static FileMaps indexFiles(Stream<IndexedFile> files) {
      FileMaps maps = new FileMaps(new HashMap<>(), new HashMap<>());
      files.forEach(file -> {
        maps.byPath.put(file.path(), file);
        maps.byId.put(file.id(), file);
      });
      return maps;
    }
  }

  private record Block(List<IndexedFile> files, long rowCount) {}

  static final FileIndex EMPTY =
      new FileIndex(Map.of(), FileMaps.indexFiles(Stream.empty()), Set.of());

  /** In the order of the table's manifests. */
  private final Map<Long, Block> blocksById;

  /** Can have files of blocks that this version lacks. */
  private final FileMaps base;

  private final Set<Long> baseBlockIds;
  private final FileMaps added;

  private FileIndex(Map<Long, Block> blocksById, FileMaps base, Set<Long> baseBlockIds) {
    this.blocksById = blocksById;
    this.base = base;
    this.baseBlockIds = baseBlockIds;
    added =
        FileMaps.indexFiles(
            streamFiles(Maps.filterKeys(blocksById, id -> !baseBlockIds.contains(id))));
  }

  /**
   * Returns the index of {@code input}, a scan of a whole table. It is empty if that lists a file
   * twice.
   */
  FileIndex createSuccessor(ScanInput input) {
    Map<Long, Block> blocks = new LinkedHashMap<>();
    long changedCount = base.byPath().size();
    for (SplitSelection selection : input.listSelections()) {
      long id = selection.block().getId();
      Block block = blocksById.containsKey(id) ? blocksById.get(id) : describeBlock(selection);
      if (block.files().isEmpty() && selection.countSplits() > 0) {
        return EMPTY;
      }
      blocks.put(id, block);
      changedCount += baseBlockIds.contains(id) ? -block.files().size() : block.files().size();
    }
    FileIndex index =
        changedCount * FILES_PER_CHANGED_FILE <= base.byPath().size()
            ? new FileIndex(blocks, base, baseBlockIds)
            : new FileIndex(blocks, FileMaps.indexFiles(streamFiles(blocks)), blocks.keySet());
    return index.hasDuplicates() ? EMPTY : index;
  }

  private static Block describeBlock(SplitSelection selection) {
    List<IndexedFile> files =
        EntryRequests.listFiles(selection.streamSplits().toList()).stream()
            .map(file ->
                new IndexedFile(
                    FileIds.computeId(file),
                    file.path(),
                    file.contentVersion(),
                    file.rowCount(),
                    Objects.requireNonNullElse(file.sequenceNumber(), 0L),
                    selection.block().getId()))
            .toList();
    return new Block(files, files.stream().mapToLong(IndexedFile::rowCount).sum());
  }

  private static Stream<IndexedFile> streamFiles(Map<Long, Block> blocks) {
    return blocks.values().stream().flatMap(block -> block.files().stream());
  }

  /** A base is checked when it is built, as the whole of an index. */
  private boolean hasDuplicates() {
    long addedCount = countFiles(Maps.filterKeys(blocksById, id -> !baseBlockIds.contains(id)));
    return added.byPath().size() != addedCount
        || (baseBlockIds.equals(blocksById.keySet())
            && base.byPath().size() != countFiles(blocksById))
        || added.byPath().keySet().stream()
            .anyMatch(path -> retainLive(base.byPath().get(path)) != null);
  }

  private @Nullable IndexedFile retainLive(@Nullable IndexedFile file) {
    return file != null && blocksById.containsKey(file.blockId()) ? file : null;
  }

  @Nullable IndexedFile findFile(String path) {
    IndexedFile file = added.byPath().get(path);
    return file != null ? file : retainLive(base.byPath().get(path));
  }

  @Nullable IndexedFile findFile(FileId id) {
    IndexedFile file = added.byId().get(id);
    return file != null ? file : retainLive(base.byId().get(id));
  }

  int countFiles() {
    return countFiles(blocksById);
  }

  private static int countFiles(Map<Long, Block> blocks) {
    return blocks.values().stream().mapToInt(block -> block.files().size()).sum();
  }

  long countRows() {
    return blocksById.values().stream().mapToLong(Block::rowCount).sum();
  }

  /** Returns the files in the order in which they were added. It visits all of them. */
  List<FileId> listIds() {
    return streamFiles(blocksById)
        .sorted(Comparator.comparingLong(IndexedFile::sequenceNumber))
        .map(IndexedFile::id)
        .toList();
  }
}
