package io.crossdock.metastore.warehouse;

import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Files whose deletion frees the space for a claim in a full warehouse. */
record ClaimReserve(BlobStore blobStore, String claimDirectory) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClaimReserve.class);

  /** Another writer can take the freed space first. */
  private static final List<String> FILE_NAMES = List.of("/1.reserve", "/2.reserve", "/3.reserve");

  /** One disk block for each of 8 masters. */
  private static final int FILE_BYTES = 32 << 10;

  /** Writes a claim. After each failure, deletes one file of the reserve and tries again. */
  void writeClaim(String location, byte[] claim) throws IOException {
    for (String name : FILE_NAMES) {
      try {
        blobStore.replaceAll(location, claim);
        return;
      } catch (IOException _) {
        blobStore.delete(claimDirectory + name);
      }
    }
    blobStore.replaceAll(location, claim);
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
