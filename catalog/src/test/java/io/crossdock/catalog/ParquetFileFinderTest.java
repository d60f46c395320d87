package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParquetFileFinderTest {
  private static final String BUCKET = "s3://lake/";

  /** As in S3, an empty object can have the name of a directory. */
  private static final List<BlobInfo> OBJECTS =
      Stream.of(
              "empty",
              "routes",
              "routes/",
              "routes/a.csv",
              "routes/b.csv",
              "routesa.csv",
              "mixed/a.csv",
              "mixed/b.csv",
              "mixed/b.csv/_SUCCESS",
              "mixed/b.csv/_temporary/0.csv",
              "mixed/b.csv/notes.md",
              "mixed/b.csv/day=1/0.csv",
              "mixed/old/a.csv")
          .map(key ->
              new BlobInfo(
                  BUCKET + key, key.endsWith(".csv") && !key.equals("mixed/b.csv") ? 1 : 0, 1))
          .toList();

  @ParameterizedTest
  @CsvSource({
    "routes/, routes/a.csv routes/b.csv",
    "routes, routes/a.csv routes/b.csv",
    "empty, empty",
    "routes**/a.csv, routes/a.csv",
    "routes/**/a.csv, routes/a.csv",
    "routes/[^a].csv, routes/b.csv",
    "mixed/*.csv, mixed/a.csv mixed/b.csv/day=1/0.csv",
    "mixed/**/*.csv, mixed/a.csv mixed/b.csv/day=1/0.csv mixed/old/a.csv",
    "mixed/b.csv/day=*, mixed/b.csv/day=1/0.csv"
  })
  void findsTheFilesOfPattern(String pattern, String expectedKeys) {
    assertThat(findFiles(pattern))
        .extracting(file -> file.location().substring(BUCKET.length()))
        .containsExactly(expectedKeys.split(" "));
  }

  @Test
  void refusesTrailingWildcardThatMatchesFilesAndDirectories() {
    assertThatThrownBy(() -> findFiles("mixed/*"))
        .hasMessageContaining("both files and directories");
  }

  private static List<BlobInfo> findFiles(String pattern) {
    BlobStore store =
        Reflection.newProxy(
            BlobStore.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "findInfo" ->
                      OBJECTS.stream()
                          .filter(file -> file.location().equals(arguments[0]))
                          .findFirst();
                  case "list" ->
                      OBJECTS.stream()
                          .filter(file ->
                              file.location()
                                  .startsWith(arguments[0].toString().replaceFirst("/?$", "/")))
                          .toList();
                  case "listByPrefix" ->
                      OBJECTS.stream()
                          .filter(
                              file -> file.location().startsWith("" + arguments[0] + arguments[1]))
                          .toList();
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    return new ParquetFileFinder(store)
        .findFiles(BUCKET + pattern, InputFormat.DELIMITED::acceptsFile);
  }
}
