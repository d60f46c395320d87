package io.crossdock.metastore.warehouse;

import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Files whose deletion frees the blocks and inodes for a master's start in a full warehouse. */
record ClaimReserve(BlobStore blobStore, String claimDirectory) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClaimReserve.class);

  /**
   * One inode for the intent of each of five masters, and one for a claim's temporary file. Another
   * writer can also take the freed space first.
   */
  private static final List<String> FILE_NAMES =
      IntStream.rangeClosed(1, 6).mapToObj(index -> "/" + index + ".reserve").toList();

  /** XFS needs about 200 KB to create even an empty file, and more with deeper B-trees. */
  private static final int FILE_BYTES = 128 << 10;

  interface BlobWrite {
    void writeBlob() throws IOException;
  }

  /** Runs {@code write}. After each failure, deletes one file of the reserve and tries again. */
  void runWrite(BlobWrite write) throws IOException {
    for (String name : FILE_NAMES) {
      try {
        write.writeBlob();
        return;
      } catch (IOException _) {
        blobStore.delete(claimDirectory + name);
      }
    }
    write.writeBlob();
  }

  /** Writes the files that {@code listedFiles} lacks, as far as the warehouse has space. */
  void restoreFiles(List<BlobInfo> listedFiles) {
    try {
      for (String name : FILE_NAMES) {
        if (listedFiles.stream().noneMatch(file -> file.location().endsWith(name))) {
          // A file system with compression would allocate nothing for zeros.
          byte[] content = new byte[FILE_BYTES];
          ThreadLocalRandom.current().nextBytes(content);
          blobStore.writeAll(claimDirectory + name, content);
        }
      }
    } catch (IOException e) {
      LOGGER.debug("The reserve in {} stays incomplete: {}", claimDirectory, e.getMessage());
    }
  }
}
