package io.crossdock.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Mutual authentication with the node secret, which never crosses the network. Each side sends a
 * greeting (wire version, nonce, listening address) and then an HMAC of its role and both
 * greetings. The role in the HMAC prevents a proof from being reflected to its sender.
 */
final class Handshake {
  private static final int MAGIC = 0x58444f4b;
  private static final int WIRE_VERSION = 3;
  private static final int NONCE_BYTES = 32;
  private static final int PROOF_BYTES = 32;
  private static final int ADDRESS_BYTES = 264;
  private static final int GREETING_BYTES = 8 + NONCE_BYTES + ADDRESS_BYTES;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final String nodeSecret;
  private final boolean isInitiator;
  private final byte[] localGreeting;
  private byte @Nullable [] remoteGreeting;

  Handshake(String nodeSecret, NodeAddress localAddress, boolean isInitiator) {
    this.nodeSecret = nodeSecret;
    this.isInitiator = isInitiator;
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    this.localGreeting =
        ByteBuffer.allocate(GREETING_BYTES)
            .putInt(MAGIC)
            .putInt(WIRE_VERSION)
            .put(nonce)
            .put(localAddress.toString().getBytes(StandardCharsets.UTF_8))
            .array();
  }

  void sendGreeting(Channel channel) {
    channel.writeAndFlush(Unpooled.wrappedBuffer(localGreeting));
  }

  /**
   * Consumes handshake bytes. Returns the remote node's address once it is authenticated, else
   * null.
   */
  @Nullable NodeAddress receive(Channel channel, ByteBuf input)
      throws IOException, GeneralSecurityException {
    if (remoteGreeting == null) {
      if (input.readableBytes() < GREETING_BYTES) {
        return null;
      }
      int magic = input.getInt(input.readerIndex());
      int version = input.getInt(input.readerIndex() + 4);
      if (magic != MAGIC || version != WIRE_VERSION) {
        throw new IOException("the peer is not a Crossdock node with wire version " + WIRE_VERSION);
      }
      remoteGreeting = new byte[GREETING_BYTES];
      input.readBytes(remoteGreeting);
      channel.writeAndFlush(
          Unpooled.wrappedBuffer(computeProof(isInitiator, localGreeting, remoteGreeting)));
    }
    if (input.readableBytes() < PROOF_BYTES) {
      return null;
    }
    byte[] proof = new byte[PROOF_BYTES];
    input.readBytes(proof);
    if (!MessageDigest.isEqual(proof, computeProof(!isInitiator, remoteGreeting, localGreeting))) {
      throw new GeneralSecurityException("the peer has a different node secret");
    }
    return NodeAddress.parse(
        new String(remoteGreeting, 8 + NONCE_BYTES, ADDRESS_BYTES, StandardCharsets.UTF_8).trim());
  }

  private byte[] computeProof(
      boolean senderIsInitiator, byte[] senderGreeting, byte[] receiverGreeting)
      throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(nodeSecret.getBytes(StandardCharsets.UTF_8), mac.getAlgorithm()));
    mac.update((byte) (senderIsInitiator ? 1 : 0));
    mac.update(senderGreeting);
    return mac.doFinal(receiverGreeting);
  }
}
