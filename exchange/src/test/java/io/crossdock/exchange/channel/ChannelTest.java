package io.crossdock.exchange.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ChannelTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final GateId GATE = new GateId("job", 1, 0, 0);

  private final List<NettyTransport> transports = new ArrayList<>();
  private ChannelManager receiver;
  private ChannelManager remoteSender;

  @BeforeEach
  void startManagers() throws IOException {
    receiver = startManager();
    remoteSender = startManager();
  }

  @AfterEach
  void closeTransports() {
    transports.forEach(NettyTransport::close);
  }

  private ChannelManager startManager() throws IOException {
    NettyTransport transport =
        NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1));
    transports.add(transport);
    ChannelManager manager = new ChannelManager(transport);
    transport.startAccepting();
    return manager;
  }

  private OutputChannel openChannel(ChannelManager manager, int senderIndex) {
    return manager.openChannel(GATE, senderIndex, transports.getFirst().getLocalAddress(), TYPES);
  }

  private static RowBatch createBatch(long value) {
    return RowBatch.of(1, ConstantVector.of(DataType.BIGINT, new ScalarValue.LongValue(value), 1));
  }

  private static void sendValue(OutputChannel channel, long value) {
    Optional.ofNullable(channel.getBlockingFuture()).ifPresent(CompletableFuture::join);
    channel.sendRows(createBatch(value), new int[] {0}, 0, 1);
  }

  private static GateEvent takeEvent(InputGate gate) {
    Optional.ofNullable(gate.getBlockingFuture()).ifPresent(CompletableFuture::join);
    return gate.poll();
  }

  private static long takeValue(InputGate gate) {
    return ((GateEvent.Rows) takeEvent(gate)).batch().getColumn(0).getLong(0);
  }

  @Test
  void deliversEachRowBetweenItsBarriers() {
    int senderCount = 6;
    int checkpointCount = 20;
    for (int senderIndex = 0; senderIndex < senderCount; senderIndex++) {
      OutputChannel channel =
          openChannel(senderIndex % 2 == 0 ? receiver : remoteSender, senderIndex);
      int rowCount = senderIndex * senderIndex;
      Thread.ofPlatform()
          .daemon()
          .start(() -> {
            for (long checkpointId = 1; checkpointId <= checkpointCount; checkpointId++) {
              for (int row = 0; row < rowCount; row++) {
                sendValue(channel, checkpointId);
              }
              channel.sendBarrier(checkpointId);
            }
          });
    }
    InputGate gate = receiver.openGate(GATE, Collections.nCopies(senderCount, TYPES));
    for (long checkpointId = 1; checkpointId <= checkpointCount; checkpointId++) {
      for (int row = 0; row < 1 + 4 + 9 + 16 + 25; row++) {
        assertThat(takeValue(gate)).isEqualTo(checkpointId);
      }
      assertThat(((GateEvent.AlignedBarrier) takeEvent(gate)).checkpointId())
          .isEqualTo(checkpointId);
    }
  }

  @Test
  void alignmentBlocksFastSenderInsteadOfBuffering() {
    InputGate gate = receiver.openGate(GATE, List.of(TYPES, TYPES));
    OutputChannel fast = openChannel(remoteSender, 0);
    OutputChannel slow = openChannel(remoteSender, 1);
    fast.sendBarrier(1);
    while (fast.getBlockingFuture() == null) {
      sendValue(fast, -1);
    }
    for (int row = 0; row < 200; row++) {
      sendValue(slow, row);
      assertThat(takeValue(gate)).isEqualTo(row);
    }
    assertThat(fast.getBlockingFuture()).isNotDone();
    slow.sendBarrier(1);
    assertThat(((GateEvent.AlignedBarrier) takeEvent(gate)).maxBufferedBytes()).isLessThan(40);
    assertThat(takeValue(gate)).isEqualTo(-1);
  }

  @Test
  void closedConnectionFailsBothEnds() {
    InputGate gate = receiver.openGate(GATE, List.of(TYPES));
    OutputChannel channel = openChannel(remoteSender, 0);
    sendValue(channel, 1);
    takeValue(gate);
    transports.getLast().close();
    assertThatThrownBy(() -> takeEvent(gate)).isInstanceOf(QueryException.class);
    assertThatThrownBy(() -> sendValue(channel, 2)).isInstanceOf(QueryException.class);
  }
}
