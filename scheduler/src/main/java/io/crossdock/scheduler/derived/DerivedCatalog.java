package io.crossdock.scheduler.derived;

import com.google.common.base.Ticker;
import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.rpc.Transport;
import io.crossdock.scheduler.membership.Membership;

/** What one master knows of the workers' derived data and of the demand for it. Thread-safe. */
public final class DerivedCatalog {
  final EntryInventory inventory = new EntryInventory();
  final BuildPolicy policy = new BuildPolicy(Ticker.systemTicker());
  final Membership membership;

  public DerivedCatalog(Transport transport, Membership membership) {
    this.membership = membership;
    transport.registerHandler(
        EntryReport.class,
        (report, origin) -> inventory.applyReport(origin.getConnection(), report));
  }
}
