package io.crossdock.rpc;

import java.util.OptionalInt;

/**
 * The cluster versions at which a build can run. Both bounds are inclusive. It also opens the
 * stored data of all lower versions. docs/upgrades.md says when to raise the bounds.
 */
public record VersionRange(int minVersion, int maxVersion) {
  /** The first version that is negotiated and logged. */
  public static final int FIRST_NEGOTIATED_VERSION = 4;

  /** The version of 75268793. */
  public static final int VERSION_5 = 5;

  /** The version of the release after 75268793, whose messages no earlier release understands. */
  public static final int VERSION_6 = 6;

  /** Only tests set the properties, to run this build as another release. */
  public static final VersionRange SUPPORTED =
      new VersionRange(
          Integer.getInteger("crossdock.test.minVersion", VERSION_6),
          Integer.getInteger("crossdock.test.maxVersion", VERSION_6));

  /** Decodes the field of a greeting. Releases before version 4 send one number. */
  static VersionRange decodeRange(int field) {
    int maxVersion = field & 0xFFFF;
    return new VersionRange(field == maxVersion ? maxVersion : field >>> 16, maxVersion);
  }

  int encodeRange() {
    return (minVersion << 16) | maxVersion;
  }

  public boolean containsVersion(int version) {
    return minVersion <= version && version <= maxVersion;
  }

  /** Returns the highest version of both ranges. */
  OptionalInt findCommonVersion(VersionRange other) {
    int version = Math.min(maxVersion, other.maxVersion);
    return containsVersion(version) && other.containsVersion(version)
        ? OptionalInt.of(version)
        : OptionalInt.empty();
  }

  @Override
  public String toString() {
    return minVersion == maxVersion
        ? "version " + minVersion
        : "versions %d to %d".formatted(minVersion, maxVersion);
  }
}
