package io.crossdock.rpc;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Maps the {@link TypeTag} of each registered record to its handler. Only registered classes are
 * decoded.
 */
final class HandlerRegistry {
  private final Map<String, Registration<?>> registrations = new ConcurrentHashMap<>();

  <M> void register(Class<M> messageType, MessageHandler<? super M> handler) {
    for (Class<?> concreteType : RecordCodec.findConcreteTypes(messageType)) {
      Registration<M> registration =
          new Registration<>(concreteType.asSubclass(messageType), handler);
      if (registrations.putIfAbsent(RecordCodec.getTypeTag(concreteType), registration) != null) {
        throw new IllegalStateException(
            "message type %s already has a handler".formatted(concreteType.getName()));
      }
    }
  }

  void dispatch(Envelope envelope, MessageContext context) {
    Registration<?> registration = registrations.get(envelope.typeName());
    if (registration == null) {
      throw new IllegalStateException("no handler for message type " + envelope.typeName());
    }
    registration.dispatch(
        envelope.kind() == Envelope.Kind.COMPRESSED_ONE_WAY
            ? EncodedMessage.decompressBytes(envelope.body())
            : envelope.body(),
        context);
  }

  private record Registration<M>(Class<? extends M> type, MessageHandler<? super M> handler) {
    void dispatch(byte[] body, MessageContext context) {
      handler.handleMessage(RecordCodec.decode(body, type), context);
    }
  }
}
