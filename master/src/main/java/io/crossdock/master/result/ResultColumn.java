package io.crossdock.master.result;

import io.crossdock.vector.DataType;

/**
 * A column of a statement's result.
 *
 * @param hasFixedScale false if the values of parameters can change the precision and scale of
 *     {@code type}
 */
public record ResultColumn(String name, DataType type, boolean hasFixedScale) {
  public ResultColumn(String name, DataType type) {
    this(name, type, true);
  }
}
