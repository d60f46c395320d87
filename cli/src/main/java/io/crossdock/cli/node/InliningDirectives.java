package io.crossdock.cli.node;

import static java.util.stream.Collectors.joining;

import io.crossdock.vector.RowBatch;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the optimizing compiler from inlining the methods that process a whole batch. One call per
 * batch costs almost nothing, whereas an inlined loop is compiled again with each caller. Outside
 * the JDK, no annotation has this effect. See journal/runtime-overhead.md.
 */
final class InliningDirectives {
  private static final Logger LOG = LoggerFactory.getLogger(InliningDirectives.class);

  private static final Set<String> KERNEL_JAR_NAMES =
      Set.of(
          "crossdock-vector.jar",
          "crossdock-parquet.jar",
          "crossdock-execution.jar",
          "crossdock-connectors.jar");

  private static final Set<String> COUNT_PARAMETER_NAMES =
      Set.of("count", "rowCount", "inputRowCount", "valueCount", "pendingCount");

  /** The default of {@code -XX:MaxInlineSize}. */
  private static final int MAX_TRIVIAL_CODE_BYTES = 35;

  private InliningDirectives() {}

  /** Uses {@code directory} for a temporary file. A failure only costs compilation time. */
  static void installDirectives(Path directory) {
    Path file = directory.resolve("compiler-directives.json");
    try {
      Set<String> methodNames = new TreeSet<>();
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        if (KERNEL_JAR_NAMES.contains(new File(entry).getName())) {
          collectBatchMethods(entry, methodNames);
        }
      }
      if (!methodNames.isEmpty()) {
        String reply = addDirective(methodNames, file);
        LOG.info("{} batch methods are not inlined: {}", methodNames.size(), reply);
      }
    } catch (IOException | JMException failure) {
      LOG.warn("Cannot install the compiler directives of {}", file, failure);
    }
  }

  private static void collectBatchMethods(String jarPath, Set<String> methodNames)
      throws IOException {
    try (ZipFile jar = new ZipFile(jarPath)) {
      for (ZipEntry entry : Collections.list(jar.entries())) {
        if (entry.getName().endsWith(".class")) {
          try (InputStream input = jar.getInputStream(entry)) {
            methodNames.addAll(listBatchMethods(input.readAllBytes()));
          }
        }
      }
    }
  }

  /** Returns names of the form {@code package/Class.method}. */
  static List<String> listBatchMethods(byte[] classBytes) {
    ClassModel model = ClassFile.of().parse(classBytes);
    return model.methods().stream()
        .filter(InliningDirectives::isBatchMethod)
        .map(method -> model.thisClass().asInternalName() + "." + method.methodName().stringValue())
        .toList();
  }

  private static boolean isBatchMethod(MethodModel method) {
    CodeAttribute code = method.findAttribute(Attributes.code()).orElse(null);
    if (code == null
        || code.codeLength() <= MAX_TRIVIAL_CODE_BYTES
        || method.methodName().stringValue().startsWith("<")) {
      return false;
    }
    String descriptor = method.methodType().stringValue();
    // A SIMD vector that passes through a call is allocated.
    return !descriptor.contains("jdk/incubator/vector/")
        && (descriptor.contains(RowBatch.class.descriptorString()) || hasCountParameter(code));
  }

  private static boolean hasCountParameter(CodeAttribute code) {
    return code.findAttributes(Attributes.localVariableTable()).stream()
        .flatMap(table -> table.localVariables().stream())
        .anyMatch(variable ->
            variable.startPc() == 0
                && COUNT_PARAMETER_NAMES.contains(variable.name().stringValue()));
  }

  /** Returns the JVM's reply. */
  static String addDirective(Set<String> methodNames, Path file) throws IOException, JMException {
    Files.writeString(
        file,
        methodNames.stream()
            .collect(joining("\", \"-", "[{match: \"*.*\", c2: {inline: [\"-", "\"]}}]")));
    try {
      return ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "compilerDirectivesAdd",
              new Object[] {new String[] {"\"" + file + "\""}},
              new String[] {String[].class.getName()})
          .toString()
          .strip();
    } finally {
      Files.deleteIfExists(file);
    }
  }
}
