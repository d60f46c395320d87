package io.crossdock.rpc;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.introspect.VisibilityChecker;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.dataformat.smile.SmileFactory;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.dataformat.smile.SmileWriteFeature;

/**
 * Serializes unannotated records as Smile. Only record components are properties. A value of a
 * sealed interface carries the last part of its record's {@link TypeTag}, so the names within one
 * hierarchy must be unique. Unknown properties are ignored and missing ones are null or zero, so
 * components can be added to a stored record. A component of type {@code Object} does not keep its
 * class.
 */
public final class RecordCodec {
  /**
   * A level of an expression takes up to three: the record, a list and a wrapper such as a CASE
   * branch.
   */
  private static final int MAX_NESTING_DEPTH = 2_000;

  private static final SmileMapper MAPPER =
      SmileMapper.builder(
              SmileFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(MAX_NESTING_DEPTH)
                          .maxStringLength(Integer.MAX_VALUE)
                          .build())
                  .streamWriteConstraints(
                      StreamWriteConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
                  .build())
          .annotationIntrospector(new RecordIntrospector())
          .disable(SmileWriteFeature.ENCODE_BINARY_AS_7BIT)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .disable(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private static final ClassValue<String> TYPE_TAGS =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
          TypeTag tag = type.getAnnotation(TypeTag.class);
          return tag == null
              ? type.getName().substring(type.getName().lastIndexOf('.') + 1)
              : tag.value();
        }
      };

  private RecordCodec() {}

  /** Returns the {@link TypeTag}, which selects the handler of a message. */
  static String getTypeTag(Class<?> type) {
    return TYPE_TAGS.get(type);
  }

  /** Returns the name of {@code type} within a sealed hierarchy. */
  public static String getSimpleTag(Class<?> type) {
    String tag = getTypeTag(type);
    return tag.substring(tag.lastIndexOf('$') + 1);
  }

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /** Writes {@code encode(value)} to {@code output}, and closes it. */
  public static void encodeTo(Object value, OutputStream output) throws IOException {
    try {
      MAPPER.writeValue(output, value);
    } catch (JacksonException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /**
   * Returns the length of {@code encode(value)} without allocating it, or some number above {@code
   * maxBytes}.
   *
   * @throws IllegalArgumentException if {@code value} is nested too deeply
   */
  public static long countEncodedBytes(Object value, long maxBytes) {
    ByteCounter counter = new ByteCounter(maxBytes);
    try {
      MAPPER.writeValue(counter, value);
    } catch (StreamConstraintsException e) {
      throw new IllegalArgumentException(
          "value has more than %d levels".formatted(MAX_NESTING_DEPTH), e);
    } catch (JacksonException e) {
      if (counter.byteCount <= maxBytes) {
        throw e;
      }
    }
    return counter.byteCount;
  }

  /**
   * Returns the encoded value {@code bytes} with {@code replacement} applied to each string and map
   * key.
   */
  public static byte[] replaceStrings(byte[] bytes, UnaryOperator<String> replacement) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonParser parser = MAPPER.createParser(bytes);
        JsonGenerator generator = MAPPER.createGenerator(output)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        switch (token) {
          case VALUE_STRING -> generator.writeString(replacement.apply(parser.getString()));
          case PROPERTY_NAME -> generator.writeName(replacement.apply(parser.currentName()));
          default -> generator.copyCurrentEventExact(parser);
        }
      }
    }
    return output.toByteArray();
  }

  /** Decodes a value; {@code type} is its record class or a sealed interface that it implements. */
  public static <T> T decode(byte[] bytes, Class<T> type) {
    return MAPPER.readValue(bytes, type);
  }

  public static <T> T decodeFrom(InputStream input, Class<T> type) {
    return MAPPER.readValue(input, type);
  }

  public static <T> T decode(byte[] bytes, int offset, int length, Class<T> type) {
    return MAPPER.readValue(bytes, offset, length, type);
  }

  /**
   * Returns the concrete classes of a sealed hierarchy, or {@code type} itself if it is concrete.
   */
  static Set<Class<?>> findConcreteTypes(Class<?> type) {
    if (!isSealedInterface(type)) {
      return Set.of(type);
    }
    Set<Class<?>> concreteTypes = new LinkedHashSet<>();
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      concreteTypes.addAll(findConcreteTypes(subtype));
    }
    return concreteTypes;
  }

  private static boolean isSealedInterface(Class<?> type) {
    return type.isInterface() && type.isSealed() && !type.getName().startsWith("java.");
  }

  private static final class ByteCounter extends OutputStream {
    private final long maxBytes;
    private long byteCount;

    ByteCounter(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[1], 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      byteCount += length;
      if (byteCount > maxBytes) {
        throw new IOException("the encoding exceeds %d bytes".formatted(maxBytes));
      }
    }
  }

  private static final class RecordIntrospector extends JacksonAnnotationIntrospector {
    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
        MapperConfig<?> config, Annotated annotated) {
      if (annotated instanceof AnnotatedClass && isPolymorphic(annotated.getRawType())) {
        return JsonTypeInfo.Value.construct(
            JsonTypeInfo.Id.NAME, JsonTypeInfo.As.PROPERTY, "@", null, false, true);
      }
      return null;
    }

    @Override
    public String findTypeName(MapperConfig<?> config, AnnotatedClass annotated) {
      return getSimpleTag(annotated.getRawType());
    }

    @Override
    public @Nullable List<NamedType> findSubtypes(MapperConfig<?> config, Annotated annotated) {
      if (!(annotated instanceof AnnotatedClass) || !isSealedInterface(annotated.getRawType())) {
        return null;
      }
      return findConcreteTypes(annotated.getRawType()).stream()
          .map(type -> new NamedType(type, getSimpleTag(type)))
          .toList();
    }

    @Override
    public VisibilityChecker findAutoDetectVisibility(
        MapperConfig<?> config, AnnotatedClass annotated, VisibilityChecker checker) {
      return checker
          .withGetterVisibility(Visibility.NONE)
          .withIsGetterVisibility(Visibility.NONE)
          .withSetterVisibility(Visibility.NONE);
    }

    /** Names the accessors of components explicitly, because getter detection is off. */
    @Override
    public @Nullable PropertyName findNameForSerialization(
        MapperConfig<?> config, Annotated annotated) {
      if (annotated instanceof AnnotatedMethod method && method.getDeclaringClass().isRecord()) {
        for (RecordComponent component : method.getDeclaringClass().getRecordComponents()) {
          if (component.getAccessor().equals(method.getAnnotated())) {
            return PropertyName.construct(component.getName());
          }
        }
      }
      return null;
    }

    private static boolean isPolymorphic(Class<?> type) {
      return isSealedInterface(type)
          || Arrays.stream(type.getInterfaces()).anyMatch(RecordIntrospector::isPolymorphic);
    }
  }
}
