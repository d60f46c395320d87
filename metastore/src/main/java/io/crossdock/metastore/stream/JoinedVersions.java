package io.crossdock.metastore.stream;

import java.util.List;

/** The versions of the tables that an output joins, in the order of its scans. */
public record JoinedVersions(List<String> metadataLocations) {
  /** Differs from all versions, for a failure whose end no table decides. */
  public static final JoinedVersions UNKNOWN = new JoinedVersions(List.of("unknown"));
}
