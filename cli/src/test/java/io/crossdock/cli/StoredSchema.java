package io.crossdock.cli;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.crossdock.master.statement.dml.WritePlan;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataCommand;
import io.crossdock.metadata.MetadataStore;
import io.crossdock.rpc.RecordCodec;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Describes what the log and the stored plans can contain: a line per keyspace, component, subtype
 * and constant.
 */
final class StoredSchema {
  private final Set<String> lines = new TreeSet<>();
  private final Set<Class<?>> visitedTypes = new HashSet<>();

  static Set<String> describeSchema() throws IllegalAccessException {
    StoredSchema schema = new StoredSchema();
    List.of(MetadataCommand.class, MetadataStore.Image.class, WritePlan.class)
        .forEach(schema::addType);
    for (JavaClass owner :
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.crossdock")) {
      for (JavaField field : owner.getFields()) {
        if (field.getRawType().isEquivalentTo(Keyspace.class)
            && field.getModifiers().contains(JavaModifier.STATIC)) {
          schema.addKeyspace(field.reflect());
        }
      }
    }
    return schema.lines;
  }

  private void addKeyspace(Field field) throws IllegalAccessException {
    field.setAccessible(true);
    Keyspace<?> keyspace = (Keyspace<?>) field.get(null);
    lines.add("keyspace %s: %s".formatted(keyspace.name(), addType(keyspace.valueType())));
  }

  /** Returns the name of {@code type}. */
  private String addType(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Arrays.stream(generic.getActualTypeArguments())
          .map(this::addType)
          .collect(Collectors.joining(", ", addType(generic.getRawType()) + "<", ">"));
    }
    Class<?> rawType = (Class<?>) type;
    String name =
        rawType.isArray()
            ? addType(rawType.componentType()) + "[]"
            : RecordCodec.getSimpleTag(rawType);
    if (!visitedTypes.add(rawType)) {
      return name;
    } else if (rawType.isRecord()) {
      for (RecordComponent component : rawType.getRecordComponents()) {
        lines.add(
            "%s.%s: %s".formatted(name, component.getName(), addType(component.getGenericType())));
      }
    } else if (rawType.isEnum()) {
      for (Object constant : rawType.getEnumConstants()) {
        lines.add(name + " = " + constant);
      }
    } else if (rawType.isInterface() && rawType.isSealed()) {
      for (Class<?> subtype : rawType.getPermittedSubclasses()) {
        lines.add(name + " = " + addType(subtype));
      }
    }
    return name;
  }
}
