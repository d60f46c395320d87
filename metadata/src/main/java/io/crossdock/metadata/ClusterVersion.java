package io.crossdock.metadata;

import io.crossdock.rpc.VersionRange;

/**
 * The version whose formats the nodes may write. Each log entry and snapshot carries it, so a build
 * that lacks the version refuses the log.
 */
public record ClusterVersion(int value) {
  private static final Keyspace<ClusterVersion> KEYSPACE =
      new Keyspace<>("cluster_version", ClusterVersion.class);
  private static final String KEY = "version";

  public static int getVersion(MetadataView view) {
    return view.get(KEYSPACE, KEY)
        .map(ClusterVersion::value)
        .orElse(VersionRange.FIRST_NEGOTIATED_VERSION);
  }

  /** Logs the highest version of this build. Requires that every node supports it. */
  public static void raiseVersion(MetadataTransaction transaction) {
    raiseVersion(transaction, VersionRange.SUPPORTED.maxVersion());
  }

  /** Logs {@code version}, unless the cluster has a higher one. */
  public static void raiseVersion(MetadataTransaction transaction, int version) {
    transaction.put(KEYSPACE, KEY, new ClusterVersion(Math.max(getVersion(transaction), version)));
  }
}
