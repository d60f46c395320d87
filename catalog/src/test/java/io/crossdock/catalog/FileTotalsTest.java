package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileTotalsTest {
  @ParameterizedTest
  @CsvSource({
    "0,0,false",
    "1,10,true",
    "1,100,false",
    "2,20,false",
    "2,30,true",
    "2,220,true",
    "2,300,false",
    "3,30,false",
    "3,310,true",
    "4,330,true"
  })
  void findsASubsetWithAFileOfTheFirstList(long fileCount, long sizeBytes, boolean isExpected) {
    assertThat(
            new FileTotals(fileCount, sizeBytes)
                .mayIncludeAny(List.of(10L, 20L), List.of(100L, 200L)))
        .isEqualTo(isExpected);
  }

  @ParameterizedTest
  @CsvSource({"2,false", "30,true"})
  void assumesASubsetIfTheSearchIsTooLong(long fileCount, boolean isExpected) {
    List<Long> evenSizes = LongStream.range(1, 1000).map(i -> 2 * i * i).boxed().toList();
    assertThat(new FileTotals(fileCount, 1_000_001).mayIncludeAny(List.of(2L), evenSizes))
        .isEqualTo(isExpected);
  }
}
