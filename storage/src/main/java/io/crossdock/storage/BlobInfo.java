package io.crossdock.storage;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * A stored object.
 *
 * @param contentVersion a negative hash that changes when the object is overwritten. Callers use
 *     the other numbers as versions of immutable objects, which a reader does not verify
 */
public record BlobInfo(String location, long sizeBytes, long contentVersion) {
  /** {@code versionText} has the attributes that identify the content, such as an entity tag. */
  static BlobInfo of(String location, long sizeBytes, String versionText) {
    return new BlobInfo(location, sizeBytes, computeVersion(versionText));
  }

  /** Some S3 servers quote an entity tag in a header, but not in a listing. */
  static long computeVersion(String versionText) {
    byte[] bytes = versionText.replace("\"", "").getBytes(StandardCharsets.UTF_8);
    return UUID.nameUUIDFromBytes(bytes).getLeastSignificantBits() | Long.MIN_VALUE;
  }

  static boolean isVerifiable(long contentVersion) {
    return contentVersion < 0;
  }
}
