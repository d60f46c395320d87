package io.crossdock.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import javax.management.JMException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InliningDirectivesTest {
  private static final String CLASS_NAME = "io/crossdock/execution/hash/HashIndex";

  @Test
  void selectsMethodsOfBatchesButNotOfRows() throws IOException {
    byte[] classBytes = Resources.toByteArray(Resources.getResource(CLASS_NAME + ".class"));
    assertThat(InliningDirectives.listBatchMethods(classBytes))
        .contains(CLASS_NAME + ".addHashes", CLASS_NAME + ".matchHomeSlots")
        .doesNotContain(CLASS_NAME + ".insertEntry", CLASS_NAME + ".findEntry");
  }

  @Test
  void jvmAcceptsTheDirective(@TempDir Path directory) throws IOException, JMException {
    assertThat(
            InliningDirectives.addDirective(
                Set.of(CLASS_NAME + ".addHashes", CLASS_NAME + ".findHashes"),
                directory.resolve("name with spaces")))
        .isEqualTo("1 compiler directives added");
    assertThat(directory).isEmptyDirectory();
  }
}
