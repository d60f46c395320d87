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
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mutual authentication with the node secret, which never crosses the network. Each side sends a
 * greeting (version range, nonce, listening address) and then an HMAC of its role and both
 * greetings. The role in the HMAC prevents a proof from being reflected to its sender.
 */
final class Handshake {
  private static final int MAGIC = 0x58444f4b;
  private static final Logger LOGGER = LoggerFactory.getLogger(Handshake.class);
  private static final int NONCE_BYTES = 32;
  private static final int PROOF_BYTES = 32;
  private static final int ADDRESS_BYTES = 264;
  private static final int GREETING_BYTES = 8 + NONCE_BYTES + ADDRESS_BYTES;

  /** The last byte of a reserved connection's greeting. Earlier releases read it as padding. */
  private static final byte RESERVED_MARKER = 1;

  private static final SecureRandom RANDOM = new SecureRandom();

  /** A refused node reconnects several times per second, so one refusal per minute is logged. */
  private static final AtomicLong LAST_REFUSAL_MINUTE = new AtomicLong(Long.MIN_VALUE);

  /** The handshake has already logged the cause. */
  static final class VersionMismatchException extends IOException {
    private VersionMismatchException(String message) {
      super(message);
    }
  }

  private final String nodeSecret;
  private final boolean isInitiator;
  private final byte[] localGreeting;
  private byte @Nullable [] remoteGreeting;
  private volatile int wireVersion;

  Handshake(String nodeSecret, NodeAddress localAddress, boolean isInitiator, boolean isReserved) {
    this.nodeSecret = nodeSecret;
    this.isInitiator = isInitiator;
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    this.localGreeting =
        ByteBuffer.allocate(GREETING_BYTES)
            .putInt(MAGIC)
            .putInt(VersionRange.SUPPORTED.encodeRange())
            .put(nonce)
            .put(localAddress.toString().getBytes(StandardCharsets.UTF_8))
            .put(GREETING_BYTES - 1, isReserved ? RESERVED_MARKER : 0)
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
      if (magic != MAGIC) {
        throw new IOException("the peer is not a Crossdock node");
      }
      wireVersion =
          negotiateVersion(
              channel, VersionRange.decodeRange(input.getInt(input.readerIndex() + 4)));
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

  /** Returns whether the initiator has asked for this node's reserved event loop. */
  boolean isReservedByPeer() {
    return remoteGreeting != null && remoteGreeting[GREETING_BYTES - 1] == RESERVED_MARKER;
  }

  int getWireVersion() {
    return wireVersion;
  }

  private static int negotiateVersion(Channel channel, VersionRange peerVersions)
      throws IOException {
    OptionalInt version = VersionRange.SUPPORTED.findCommonVersion(peerVersions);
    if (version.isPresent()) {
      return version.getAsInt();
    }
    String cause =
        "the peer supports cluster %s, but this node supports %s. These releases cannot run together: stop all nodes, upgrade each, and start them again"
            .formatted(peerVersions, VersionRange.SUPPORTED);
    long minute = TimeUnit.NANOSECONDS.toMinutes(System.nanoTime());
    if (LAST_REFUSAL_MINUTE.getAndSet(minute) != minute) {
      LOGGER.warn("Refusing {}: {}", channel.remoteAddress(), cause);
    }
    throw new VersionMismatchException(cause);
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
