package io.crossdock.execution.function.kernel;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the last result of a function, so that a pattern argument that rarely changes is rarely
 * compiled.
 */
public final class LastValueCache<K, V> {
  private final Function<K, V> function;
  private @Nullable K lastKey;
  private @Nullable V lastValue;

  public LastValueCache(Function<K, V> function) {
    this.function = function;
  }

  public V getValue(K key) {
    if (lastValue == null || !key.equals(lastKey)) {
      lastValue = function.apply(key);
      lastKey = key;
    }
    return lastValue;
  }
}
