package io.crossdock.faulttests.promises;

import io.crossdock.faulttests.promises.Operation.Kind;
import java.util.ArrayList;
import java.util.List;

/** Runs the {@link CatalogStep}s of one object id, and probes their effects on every master. */
final class CatalogClient implements AutoCloseable {
  /** One probe with its own connection to one master. For one thread at a time. */
  final class ProbeSession {
    private final String address;
    private final CatalogProbe probe;
    private final RecordingClient client;

    private ProbeSession(RecordingClient admin, String address, CatalogProbe probe) {
      this.address = address;
      this.probe = probe;
      String user = "$user_" + objectId;
      client =
          switch (probe) {
            case TABLE -> admin.createUserClient(address, "$reader", passwordSuffix);
            case FIRST_PASSWORD -> admin.createUserClient(address, user, "first" + passwordSuffix);
            case SECOND_PASSWORD ->
                admin.createUserClient(address, user, "second" + passwordSuffix);
          };
    }

    /** Returns whether the master answered with rows or a refusal. */
    boolean runProbe() {
      Operation operation =
          client.executeSql(
              Kind.PROBE_CATALOG,
              objectId + "/" + probe,
              probe == CatalogProbe.TABLE ? "SELECT * FROM $guarded_" + objectId : "SELECT 1");
      if (probe == CatalogProbe.FIRST_PASSWORD) {
        client.close();
      }
      return CatalogProbe.findOutcome(operation).isPresent();
    }
  }

  private final long objectId;
  private final String passwordSuffix;
  private final List<ProbeSession> sessions = new ArrayList<>();

  /** Probes the masters of {@code admin}. The password of $reader is {@code passwordSuffix}. */
  CatalogClient(RecordingClient admin, long objectId, String passwordSuffix) {
    this.objectId = objectId;
    this.passwordSuffix = passwordSuffix;
    for (CatalogProbe probe : CatalogProbe.values()) {
      for (String address : admin.listAddresses()) {
        sessions.add(new ProbeSession(admin, address, probe));
      }
    }
  }

  /** Returns whether {@code step} succeeded. Otherwise no further step may follow. */
  boolean runStep(RecordingClient admin, CatalogStep step) {
    return admin
        .executeSql(
            Kind.CHANGE_CATALOG, objectId + "/" + step, step.formatSql(objectId, passwordSuffix))
        .isSuccessful();
  }

  /** Returns whether every master answered every probe. */
  boolean runProbes() {
    boolean areAllAnswered = true;
    for (ProbeSession session : sessions) {
      areAllAnswered &= session.runProbe();
    }
    return areAllAnswered;
  }

  List<ProbeSession> listSessions(String address) {
    return sessions.stream().filter(session -> session.address.equals(address)).toList();
  }

  @Override
  public void close() {
    sessions.forEach(session -> session.client.close());
  }
}
