package io.crossdock.metastore;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataView;
import java.util.List;
import java.util.Optional;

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

  public static List<MasterRegistration> listLive(MetadataView view) {
    return view.list(KEYSPACE).values().stream().filter(MasterRegistration::isLive).toList();
  }
}
