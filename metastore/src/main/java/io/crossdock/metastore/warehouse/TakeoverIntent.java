package io.crossdock.metastore.warehouse;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataView;
import io.crossdock.storage.BlobInfo;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * An empty file that a master which may be a copy writes before its last check of the claims. The
 * master deletes the file if it is refused, and otherwise logs it. An original without a lease
 * lists these files after it has written a generation. Each side writes before it reads, so at
 * least one detects the other at any request latency.
 */
record TakeoverIntent(String masterName) {
  /** The intents of this log's masters, by file name. */
  static final Keyspace<TakeoverIntent> KEYSPACE =
      new Keyspace<>("takeover_intents", TakeoverIntent.class);

  private static final String SUFFIX = ".takeover";

  /** A master that restarts in the same directory reuses its file. */
  static String getFileName(String directoryId) {
    return UUID.nameUUIDFromBytes(directoryId.getBytes(StandardCharsets.UTF_8)) + SUFFIX;
  }

  /** Returns the names of the intents among {@code files} that {@code metadata} does not record. */
  static List<String> listUnloggedNames(List<BlobInfo> files, MetadataView metadata) {
    return files.stream()
        .map(file -> file.location().substring(file.location().lastIndexOf('/') + 1))
        .filter(name -> name.endsWith(SUFFIX) && metadata.get(KEYSPACE, name).isEmpty())
        .toList();
  }
}
