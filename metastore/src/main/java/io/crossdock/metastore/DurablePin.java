package io.crossdock.metastore;

import com.google.common.collect.Maps;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The table versions of a job, which stay pinned when its master fails. */
public record DurablePin(List<String> metadataLocations) {
  public static final Keyspace<DurablePin> KEYSPACE =
      new Keyspace<>("snapshot_pins", DurablePin.class);

  private static final Pattern MASTER_KEY = Pattern.compile("master/[^/]+/(\\d+)/(.*)");

  /** Returns a new key for a pin that ends with the incarnation of {@code master}. */
  public static String generateKey(MasterRegistration master) {
    return "master/" + UUID.randomUUID() + "/" + master.incarnation() + "/" + master.name();
  }

  /** Returns the versions of all pins but those of {@link #generateKey}. */
  public static List<String> listJobVersions(MetadataView view) {
    return Maps.filterKeys(view.list(KEYSPACE), key -> !MASTER_KEY.matcher(key).matches())
        .values()
        .stream()
        .flatMap(pin -> pin.metadataLocations.stream())
        .distinct()
        .toList();
  }

  public static void removeOrphanedPins(MetadataTransaction transaction) {
    for (String key : transaction.getSnapshot().list(KEYSPACE).keySet()) {
      Matcher owner = MASTER_KEY.matcher(key);
      if (owner.matches()
          && !MasterRegistration.isCurrent(
              transaction, owner.group(2), Long.parseLong(owner.group(1)))) {
        transaction.remove(KEYSPACE, key);
      }
    }
  }
}
