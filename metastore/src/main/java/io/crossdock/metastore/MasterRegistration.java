package io.crossdock.metastore;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataView;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The logged identity of a master process. A restart, or a return after a suspicion, registers the
 * next incarnation; whatever an earlier incarnation owned is then adopted or aborted.
 */
public record MasterRegistration(String name, long incarnation, boolean isLive) {
  public static final Keyspace<MasterRegistration> KEYSPACE =
      new Keyspace<>("masters", MasterRegistration.class);

  public static boolean isCurrent(MetadataView view, String name, long incarnation) {
    return view.get(KEYSPACE, name)
        .equals(Optional.of(new MasterRegistration(name, incarnation, true)));
  }

  /**
   * Returns whether the master {@code localName} maintains something whose creator's name {@code
   * isCreator} accepts: its own, or as the leader that of no live master.
   */
  public static boolean isResponsible(
      MetadataLog log, String localName, Predicate<String> isCreator) {
    return isCreator.test(localName)
        || (log.isLeader()
            && listLive(log.getLocalSnapshot()).stream()
                .map(MasterRegistration::name)
                .noneMatch(isCreator));
  }

  public static List<MasterRegistration> listLive(MetadataView view) {
    return view.list(KEYSPACE).values().stream().filter(MasterRegistration::isLive).toList();
  }
}
