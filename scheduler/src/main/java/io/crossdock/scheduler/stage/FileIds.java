package io.crossdock.scheduler.stage;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.hash.Hashing;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.scan.SplitBlock;
import io.crossdock.plan.scan.SplitSelection;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.rpc.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Derives the identity of a data file from any of its splits. */
public final class FileIds {
  /** The ids cost two cryptographic hashes per file, which the scans of a block share. */
  private static final LoadingCache<SplitBlock, List<FileId>> IDS_BY_BLOCK =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(FileIds::computeIds);

  private FileIds() {}

  /** Returns the file of each split of {@code input}, which has only file splits. */
  static List<FileId> listIds(ScanInput input) {
    List<FileId> ids = new ArrayList<>(input.countSplits());
    for (SplitSelection selection : input.listSelections()) {
      List<FileId> blockIds = IDS_BY_BLOCK.get(selection.block());
      selection.streamIndexes().forEach(index -> ids.add(blockIds.get(index)));
    }
    return ids;
  }

  private static List<FileId> computeIds(SplitBlock block) {
    Map<String, FileId> idsByPath = new HashMap<>();
    return block.getSplits().stream()
        .map(split -> ((Split.File) split).file())
        .map(file -> idsByPath.computeIfAbsent(file.path(), _ -> computeId(file)))
        .toList();
  }

  /** The order of a map differs between processes, so the constants are sorted. */
  public static FileId computeId(FileSplit file) {
    FileProjection projection = file.projection();
    FileSplit version =
        new FileSplit(
            file.path(),
            file.fileSizeBytes(),
            file.contentVersion(),
            0,
            0,
            0,
            file.deletionVector(),
            projection == null
                ? null
                : new FileProjection(
                    new TreeMap<>(projection.constants()), projection.nameMapping()));
    return new FileId(
        FileId.hashPath(file.path()),
        Hashing.sha256().hashBytes(RecordCodec.encode(version)).asLong());
  }
}
