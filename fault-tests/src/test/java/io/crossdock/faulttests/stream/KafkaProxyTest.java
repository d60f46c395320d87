package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class KafkaProxyTest {
  @Test
  void forwardsNoRequestThatFollowsADiscardedOne() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    try (ServerSocket broker = new ServerSocket(0, 0, host);
        KafkaProxy proxy = new KafkaProxy("127.0.0.1:" + broker.getLocalPort());
        Socket client = new Socket(host, Utils.getPort(proxy.getAddress()));
        Socket accepted = broker.accept()) {
      proxy.discardRequests(header -> header.apiKey() == ApiKeys.FETCH);
      byte[] metadata = encodeRequest(ApiKeys.METADATA);
      client
          .getOutputStream()
          .write(Bytes.concat(metadata, encodeRequest(ApiKeys.FETCH), metadata));
      client.shutdownOutput();
      assertThat(accepted.getInputStream().readAllBytes()).isEqualTo(metadata);
    }
  }

  private static byte[] encodeRequest(ApiKeys key) {
    RequestHeader header = new RequestHeader(key, key.latestVersion(), "client", 0);
    byte[] message =
        Utils.toArray(
            RequestUtils.serialize(
                header.data(),
                header.headerVersion(),
                key.messageType.newRequest(),
                key.latestVersion()));
    return Bytes.concat(Ints.toByteArray(message.length), message);
  }
}
