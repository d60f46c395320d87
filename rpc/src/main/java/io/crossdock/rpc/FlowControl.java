package io.crossdock.rpc;

import static java.util.Objects.requireNonNull;

import io.crossdock.rpc.TransferWindow.Transfer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Passes the large messages of one connection through the windows of both nodes. Event loop only.
 *
 * <p>The sender offers a message that is ready. The receiver grants it when its receive window has
 * room, and the sender sends it when its send window has. A window therefore holds exact sizes, and
 * never a request that waits for a disk or the blob store. Queries skip the offer, whose round trip
 * would delay each page; their readers bound what they request.
 */
final class FlowControl {
  /** A smaller payload costs less than its signals, and is sent at once. */
  static final int MIN_PAYLOAD_BYTES = 32 << 10;

  /** The windows that all connections of a node share. */
  record Windows(TransferWindow send, TransferWindow receive) {}

  /** The steps of a transfer, in order. */
  enum Step {
    OFFER,
    GRANT,
    /** Follows the message in its lane. */
    END,
    RECEIPT
  }

  record Signal(Step step, long transferId, Lane lane, long sizeBytes) {
    Signal withStep(Step nextStep) {
      return new Signal(nextStep, transferId, lane, sizeBytes);
    }
  }

  private final Windows windows;
  private final BiConsumer<Lane, Signal> signalSender;
  private final Map<Long, Transfer> outgoing = new HashMap<>();
  private final Map<Long, Transfer> incoming = new HashMap<>();
  private long nextTransferId;

  /** {@code signalSender} must be thread-safe. */
  FlowControl(Windows windows, BiConsumer<Lane, Signal> signalSender) {
    this.windows = windows;
    this.signalSender = signalSender;
  }

  /** Runs {@code messageSender}, on any thread, once the windows have admitted the message. */
  void offerMessage(Lane lane, NodeAddress peer, long sizeBytes, Runnable messageSender) {
    Signal offer = new Signal(Step.OFFER, nextTransferId++, lane, sizeBytes);
    Runnable sendMessage =
        () -> {
          messageSender.run();
          signalSender.accept(lane, offer.withStep(Step.END));
        };
    Transfer transfer = new Transfer(lane, peer, sizeBytes, sendMessage);
    outgoing.put(offer.transferId(), transfer);
    if (lane.needsGrant()) {
      signalSender.accept(Lane.CONTROL, offer);
    } else {
      windows.send().addTransfer(transfer);
    }
  }

  void handleSignal(NodeAddress peer, Signal signal) {
    long id = signal.transferId();
    switch (signal.step()) {
      case OFFER -> {
        Runnable sendGrant = () -> signalSender.accept(Lane.CONTROL, signal.withStep(Step.GRANT));
        Transfer transfer = new Transfer(signal.lane(), peer, signal.sizeBytes(), sendGrant);
        incoming.put(id, transfer);
        windows.receive().addTransfer(transfer);
      }
      case GRANT -> windows.send().addTransfer(requireNonNull(outgoing.get(id)));
      case END -> {
        signalSender.accept(Lane.CONTROL, signal.withStep(Step.RECEIPT));
        if (signal.lane().needsGrant()) {
          windows.receive().removeTransfer(requireNonNull(incoming.remove(id)), true);
        } else {
          windows.receive().recordQueryActivity();
        }
      }
      case RECEIPT -> windows.send().removeTransfer(requireNonNull(outgoing.remove(id)), true);
    }
  }

  /** Frees the windows after the connection has closed. */
  void cancelTransfers() {
    outgoing.values().forEach(transfer -> windows.send().removeTransfer(transfer, false));
    incoming.values().forEach(transfer -> windows.receive().removeTransfer(transfer, false));
    outgoing.clear();
    incoming.clear();
  }
}
