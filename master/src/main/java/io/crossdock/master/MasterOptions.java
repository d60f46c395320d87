package io.crossdock.master;

import io.crossdock.master.session.LdapDirectory;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a master that the metadata log does not need.
 *
 * @param restoreLocation the backup with which a new cluster starts; null for none
 */
public record MasterOptions(
    @Nullable String restoreLocation,
    Duration queryHistoryRetention,
    Duration auditLogRetention,
    @Nullable LdapDirectory ldapDirectory) {
  public static final MasterOptions DEFAULT =
      new MasterOptions(null, Duration.ofDays(7), Duration.ofDays(90), null);

  public MasterOptions withRestoreLocation(String location) {
    return new MasterOptions(location, queryHistoryRetention, auditLogRetention, ldapDirectory);
  }
}
