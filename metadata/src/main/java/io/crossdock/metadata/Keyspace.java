package io.crossdock.metadata;

/**
 * A named map of the replicated metadata, from text keys to immutable records.
 *
 * @param name stored in the log, so it must never change
 * @param valueType a record or sealed interface that {@code RecordCodec} can serialize
 */
public record Keyspace<V>(String name, Class<V> valueType) {}
