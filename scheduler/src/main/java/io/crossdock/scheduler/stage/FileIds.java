package io.crossdock.scheduler.stage;

import com.google.common.hash.Hashing;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.rpc.RecordCodec;
import java.util.TreeMap;

/** Derives the identity of a data file from any of its splits. */
public final class FileIds {
  private FileIds() {}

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
