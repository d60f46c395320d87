package io.crossdock.storage;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * A stored object.
 *
 * @param contentVersion a hash that changes when the object is overwritten
 */
public record BlobInfo(String location, long sizeBytes, long contentVersion) {
  /** {@code versionText} has the attributes that identify the content, such as an entity tag. */
  static BlobInfo of(String location, long sizeBytes, String versionText) {
    return new BlobInfo(
        location,
        sizeBytes,
        UUID.nameUUIDFromBytes(versionText.getBytes(StandardCharsets.UTF_8))
            .getLeastSignificantBits());
  }
}
