package io.crossdock.master;

import org.jspecify.annotations.Nullable;

/**
 * The settings of a master that the metadata log does not need.
 *
 * @param restoreLocation the backup with which a new cluster starts; null for none
 */
public record MasterOptions(@Nullable String restoreLocation) {
  public static final MasterOptions DEFAULT = new MasterOptions(null);

  public MasterOptions withRestoreLocation(String location) {
    return new MasterOptions(location);
  }
}
