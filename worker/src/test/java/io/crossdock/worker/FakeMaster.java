package io.crossdock.worker;

import io.crossdock.protocol.MasterMessage.WorkerList;
import io.crossdock.protocol.WorkerInfo;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.protocol.WorkerMessage.FindLiveJobs;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.protocol.WorkerMessage.LiveJobs;
import io.crossdock.protocol.WorkerMessage.Register;
import io.crossdock.protocol.derived.BucketReport;
import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.protocol.placement.ShardReport;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/** Accepts workers and queues their reports, so that a test can act as the coordinator. */
final class FakeMaster implements AutoCloseable {
  static final String SECRET = "secret";

  final NettyTransport transport =
      NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), SECRET, 1));
  final Set<String> liveJobs = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<Connection> registrations = new LinkedBlockingQueue<>();
  private final Map<Class<?>, BlockingQueue<WorkerMessage>> reports = new ConcurrentHashMap<>();
  private final Map<Connection, WorkerInfo> workers = new ConcurrentHashMap<>();

  FakeMaster() throws IOException {
    transport.registerHandler(
        WorkerMessage.class,
        (message, context) -> {
          switch (message) {
            case Register register -> {
              workers.keySet().removeIf(Connection::isClosed);
              workers.put(context.getConnection(), register.worker());
              workers
                  .keySet()
                  .forEach(worker ->
                      worker.send(
                          Lane.CONTROL, new WorkerList(List.copyOf(workers.values()), Set.of())));
              registrations.add(context.getConnection());
            }
            case Heartbeat _ -> {}
            case FindLiveJobs(List<String> jobIds) ->
                context.reply(new LiveJobs(jobIds.stream().filter(liveJobs::contains).toList()));
            default -> getReports(message.getClass()).add(message);
          }
        });
    transport.registerHandler(EntryReport.class, (_, _) -> {});
    transport.registerHandler(BucketReport.class, (_, _) -> {});
    transport.registerHandler(ShardReport.class, (_, _) -> {});
    transport.startAccepting();
  }

  private BlockingQueue<WorkerMessage> getReports(Class<?> type) {
    return reports.computeIfAbsent(type, _ -> new LinkedBlockingQueue<>());
  }

  Connection takeRegistration() throws InterruptedException {
    return registrations.take();
  }

  <M extends WorkerMessage> M takeReport(Class<M> type) throws InterruptedException {
    return type.cast(getReports(type).take());
  }

  @Override
  public void close() {
    transport.close();
  }
}
