package io.crossdock.metadata;

import io.crossdock.rpc.RecordCodec;
import java.util.function.Function;

/**
 * A named map of the replicated metadata, from text keys to immutable records.
 *
 * @param name stored in the log, so it must never change
 * @param valueType a record or sealed interface that {@code RecordCodec} can serialize
 * @param decoder also converts the values that earlier releases have stored
 */
public record Keyspace<V>(String name, Class<V> valueType, Function<byte[], V> decoder) {
  public Keyspace(String name, Class<V> valueType) {
    this(name, valueType, bytes -> RecordCodec.decode(bytes, valueType));
  }
}
