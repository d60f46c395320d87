package io.crossdock.metastore.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.MasterRegistration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LeaseManagerTest {
  @Test
  void leaseOfAFencedMasterMovesAndRejectsItsPendingCommit() throws InterruptedException {
    MetadataLog log = new InMemoryMetadataLog();
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    try (LeaseManager first = startManager(log, "first", events);
        LeaseManager _ = startManager(log, "second", events)) {
      JobLease lease =
          log.updateAndGet(transaction -> first.createLease(transaction, "job", JobKind.STREAM));
      assertThat(events.take()).isEqualTo("first acquired 1");
      MetadataTransaction pending = new MetadataTransaction(log.readSnapshot());
      lease.advanceEpoch(pending);

      log.update(transaction ->
          transaction.put(
              MasterRegistration.KEYSPACE, "first", new MasterRegistration("first", 1, false)));
      assertThat(List.of(events.take(), events.take()))
          .containsExactlyInAnyOrder("first lost 1", "second acquired 2");
      assertThat(log.commit(pending)).isFalse();
      assertThatThrownBy(() -> log.update(lease::verify))
          .isInstanceOf(JobLease.FencedException.class);
    }
  }

  private static LeaseManager startManager(MetadataLog log, String name, Queue<String> events) {
    log.update(transaction ->
        transaction.put(MasterRegistration.KEYSPACE, name, new MasterRegistration(name, 1, true)));
    LeaseManager manager = new LeaseManager(log, name, () -> 1);
    manager.addListener(
        JobKind.STREAM,
        new JobOwnership.Listener() {
          @Override
          public void onLeaseAcquired(JobLease lease) {
            events.add(name + " acquired " + lease.epoch());
          }

          @Override
          public void onLeaseLost(JobLease lease) {
            events.add(name + " lost " + lease.epoch());
          }
        });
    manager.start();
    return manager;
  }
}
