package io.crossdock.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.protocol.WorkerInfo;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MasterLinkTest {
  @Test
  @Timeout(60)
  void registersAgainAfterItsCloseListenerHasFailed() throws Exception {
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        FakeMaster master = new FakeMaster();
        NettyTransport transport =
            NettyTransport.bind(
                new TransportConfig(new NodeAddress("127.0.0.1", 0), FakeMaster.SECRET, 1));
        MasterLink link =
            new MasterLink(
                transport,
                master.transport.getLocalAddress(),
                new WorkerInfo("worker", 1, transport.getLocalAddress(), "domain", 1, 1 << 20),
                timer,
                _ -> {
                  throw new IllegalStateException("the release of a job failed");
                })) {
      link.connect();
      Connection first = master.takeRegistration();
      first.close();
      assertThat(master.takeRegistration()).isNotSameAs(first);
    }
  }
}
