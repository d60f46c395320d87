package io.crossdock.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class TestPortsTest {
  @Test
  void skipsARangeWithARunningServer() throws IOException {
    int usedBasePort = TestPorts.takeBasePort();
    try (ServerSocket _ =
        new ServerSocket(usedBasePort + 60, 1, InetAddress.getLoopbackAddress())) {
      for (int index = 0; index < 6; index++) {
        assertThat(TestPorts.takeBasePort()).isNotEqualTo(usedBasePort);
      }
    }
  }
}
