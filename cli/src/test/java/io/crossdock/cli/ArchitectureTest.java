package io.crossdock.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.execution.hash.GroupTable;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The module boundaries of docs/architecture.md. */
final class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.crossdock");
  private static final List<String> MODULES_WITH_PACKAGE_CYCLES = List.of("plan", "vector");

  @Test
  void modulesHaveNoCycles() {
    slices().matching("io.crossdock.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices()
        .matching("io.crossdock.(**)")
        .that(
            describe(
                "are outside " + MODULES_WITH_PACKAGE_CYCLES,
                slice ->
                    !MODULES_WITH_PACKAGE_CYCLES.contains(slice.getNamePart(1).split("[.]", 2)[0])))
        .should()
        .beFreeOfCycles()
        .check(CLASSES);
  }

  /** Window functions have accumulators without groups, and joins have groups without them. */
  @Test
  void groupedAggregationHasOneImplementation() {
    noClasses()
        .that()
        .resideOutsideOfPackages(toPackages("execution.aggregate", "execution.window"))
        .should()
        .dependOnClassesThat()
        .areAssignableTo(Accumulator.class)
        .check(CLASSES);
    classes()
        .that()
        .haveSimpleName("AggregateSet")
        .should()
        .onlyBeAccessed()
        .byClassesThat()
        .haveNameMatching(".*[.](AggregateSet|(Direct)?AggregationTable)([$].*)?")
        .check(CLASSES);
    noClasses()
        .that()
        .resideInAnyPackage(toPackages("execution.state", "execution.stream", "worker"))
        .should()
        .dependOnClassesThat()
        .areAssignableTo(GroupTable.class)
        .check(CLASSES);
  }

  @Test
  void workerModulesDoNotUseMasterModules() {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPackages(
                "vector",
                "plan",
                "rpc",
                "protocol",
                "storage",
                "exchange",
                "execution",
                "parquet",
                "formats",
                "kafka",
                "connectors",
                "worker"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            toPackages(
                "catalog",
                "sql",
                "metadata",
                "metastore",
                "scheduler",
                "streaming",
                "master",
                "frontend",
                "cli"))
        .check(CLASSES);
  }

  @Test
  void masterModulesDoNotUseWorkerModules() {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPackages(
                "catalog",
                "sql",
                "metadata",
                "metastore",
                "scheduler",
                "streaming",
                "master",
                "frontend"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPackages("connectors", "worker"))
        .check(CLASSES);
  }

  @Test
  void eachLargeLibraryIsConfinedToItsModules() {
    checkLibrary("org.apache.calcite..", "sql");
    checkLibrary("org.apache.iceberg..", "catalog");
    checkLibrary("org.apache.ratis..", "metadata");
    checkLibrary("com.google.protobuf..", "connectors.schema");
    checkLibrary("com.squareup.wire..", "connectors.schema");
    checkLibrary("software.amazon.awssdk..", "storage", "catalog");
  }

  @Test
  void nodesUseNoOracleAndNoHadoop() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.duckdb..", "org.apache.hadoop..")
        .check(CLASSES);
  }

  private static void checkLibrary(String libraryPackage, String... modules) {
    noClasses()
        .that()
        .resideOutsideOfPackages(toPackages(modules))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackage)
        .check(CLASSES);
  }

  private static String[] toPackages(String... modules) {
    return Arrays.stream(modules)
        .map(module -> "io.crossdock." + module + "..")
        .toArray(String[]::new);
  }
}
