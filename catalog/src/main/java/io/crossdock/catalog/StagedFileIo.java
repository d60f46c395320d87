package io.crossdock.catalog;

import io.crossdock.vector.memory.HeapGuard;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Iceberg's view of the blob store. New files stay in memory until {@link #flushFiles}, so that a
 * commit waits for one round of writes and never writes its intermediate manifests.
 */
class StagedFileIo implements FileIO {
  private final transient MetadataFiles metadataFiles;
  private final Map<String, byte[]> stagedFiles = new ConcurrentHashMap<>();

  StagedFileIo(MetadataFiles metadataFiles) {
    this.metadataFiles = metadataFiles;
  }

  @Override
  public InputFile newInputFile(String location) {
    byte[] staged = stagedFiles.get(location);
    return new InMemoryInputFile(
        location, staged == null ? metadataFiles.readFile(location) : staged);
  }

  @Override
  public InputFile newInputFile(ManifestFile manifest) {
    return stagedFiles.containsKey(manifest.path())
        ? newInputFile(manifest.path())
        : new InMemoryInputFile(manifest.path(), metadataFiles.readManifest(manifest));
  }

  byte @Nullable [] findStagedFile(String location) {
    return stagedFiles.get(location);
  }

  void stageFile(String location, byte[] bytes) {
    stagedFiles.put(location, bytes);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return new OutputFile() {
      @Override
      public PositionOutputStream create() {
        return new StagedOutput(location);
      }

      @Override
      public PositionOutputStream createOrOverwrite() {
        return create();
      }

      @Override
      public String location() {
        return location;
      }

      @Override
      public InputFile toInputFile() {
        return newInputFile(location);
      }
    };
  }

  /** Discards a staged file. Stored files are deleted only by the master, after a logged commit. */
  @Override
  public void deleteFile(String location) {
    stagedFiles.remove(location);
  }

  ManifestCache getManifestCache() {
    return metadataFiles.getManifestCache();
  }

  /** Returns the locations of the written files. */
  List<String> flushFiles() {
    List<String> locations = List.copyOf(stagedFiles.keySet());
    metadataFiles.writeFiles(stagedFiles);
    stagedFiles.clear();
    return locations;
  }

  private final class StagedOutput extends PositionOutputStream {
    private final String location;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    StagedOutput(String location) {
      this.location = location;
    }

    @Override
    public long getPos() {
      return bytes.size();
    }

    @Override
    public void write(int value) {
      bytes.write(value);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
      bytes.write(source, offset, length);
    }

    @Override
    public void close() {
      HeapGuard.checkAllocation(bytes.size());
      byte[] content = bytes.toByteArray();
      stageFile(
          location,
          location.endsWith(".avro") ? MetadataIntegrity.addAvroChecksum(content) : content);
    }
  }
}
