package io.crossdock.kafka;

import java.lang.reflect.Field;

/** Reads and writes the private fields of kafka-clients. */
final class PrivateFields {
  private PrivateFields() {}

  static Object readFieldPath(Object root, String... fieldNames) {
    Object value = root;
    for (String fieldName : fieldNames) {
      value = readField(value, getField(value.getClass(), fieldName));
    }
    return value;
  }

  static Object readField(Object owner, Field field) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw createAccessError(e);
    }
  }

  static void writeField(Object owner, String fieldName, Object value) {
    try {
      getField(owner.getClass(), fieldName).set(owner, value);
    } catch (IllegalAccessException e) {
      throw createAccessError(e);
    }
  }

  static Field getField(Class<?> type, String fieldName) {
    try {
      Field field = type.getDeclaredField(fieldName);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw createAccessError(e);
    }
  }

  static IllegalStateException createAccessError(ReflectiveOperationException cause) {
    return new IllegalStateException("unsupported version of kafka-clients", cause);
  }
}
