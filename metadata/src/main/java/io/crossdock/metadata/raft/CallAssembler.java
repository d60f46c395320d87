package io.crossdock.metadata.raft;

import io.crossdock.metadata.raft.RaftMessage.RaftCallPart;
import io.crossdock.rpc.NodeAddress;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Joins the parts of large calls, and retains one incomplete call per sender. Thread-safe. */
final class CallAssembler {
  private record PartialCall(long callId, ByteArrayOutputStream payload) {}

  private final Map<NodeAddress, PartialCall> callsBySender = new HashMap<>();

  /**
   * Returns the call's whole payload if {@code part} is its last.
   *
   * @throws IllegalStateException if the sender has started another call since the previous part
   */
  synchronized Optional<byte[]> addPart(NodeAddress sender, RaftCallPart part, byte[] bytes) {
    if (part.offset() == 0) {
      callsBySender.put(sender, new PartialCall(part.callId(), new ByteArrayOutputStream()));
    }
    PartialCall call = callsBySender.get(sender);
    if (call == null || call.callId() != part.callId() || call.payload().size() != part.offset()) {
      throw new IllegalStateException("%s continues no call of %s".formatted(part, sender));
    }
    call.payload().writeBytes(bytes);
    if (!part.isLast()) {
      return Optional.empty();
    }
    callsBySender.remove(sender);
    return Optional.of(call.payload().toByteArray());
  }
}
