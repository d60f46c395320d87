package io.crossdock.bench;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** Checks this module, which is not on the classpath of the ArchitectureTest in {@code cli}. */
final class ArchitectureTest {
  @Test
  void packagesHaveNoCycles() {
    slices()
        .matching("io.crossdock.(**)")
        .should()
        .beFreeOfCycles()
        .check(
            new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("io.crossdock.bench"));
  }
}
