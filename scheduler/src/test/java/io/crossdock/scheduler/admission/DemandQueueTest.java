package io.crossdock.scheduler.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.scheduler.admission.DemandQueue.Permit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DemandQueueTest {
  private final DemandQueue queue = new DemandQueue(() -> new QueryDemand(1000, 1000));

  @Test
  void runsLargeQueriesInTurnAndDelaysNoSmallOrCachedOne() {
    List<Permit> uncached = submitQueries("ann", new QueryDemand(0, 5000), 4);
    assertThat(countAdmitted(uncached)).isEqualTo(2);
    assertThat(countAdmitted(submitQueries("ann", new QueryDemand(1, 1), 20))).isEqualTo(20);
    assertThat(countAdmitted(submitQueries("ann", new QueryDemand(300, 0), 5))).isEqualTo(3);

    uncached.get(0).close();
    uncached.get(1).close();
    assertThat(uncached.get(2).getAdmission()).isDone();
    assertThat(uncached.get(3).getAdmission()).isNotDone();
  }

  @Test
  void admitsALargeQueryWhileSmallOnesFillTheBudget() {
    assertThat(countAdmitted(submitQueries("ann", new QueryDemand(100, 0), 30))).isEqualTo(10);
    assertThat(countAdmitted(submitQueries("ann", new QueryDemand(900, 0), 2))).isEqualTo(1);
  }

  @Test
  void prefersTheUserWithFewerRunningQueriesAndSkipsCancelledOnes() {
    QueryDemand demand = new QueryDemand(900, 0);
    List<Permit> first = submitQueries("ann", demand, 4);
    List<Permit> second = submitQueries("bob", demand, 2);
    second.getFirst().close();
    first.getFirst().close();
    assertThat(countAdmitted(first)).isEqualTo(2);
    assertThat(second.getFirst().getAdmission()).isNotDone();
    assertThat(second.getLast().getAdmission()).isDone();
  }

  private List<Permit> submitQueries(String userName, QueryDemand demand, int queryCount) {
    return Stream.generate(() -> queue.requestPermit(userName, demand)).limit(queryCount).toList();
  }

  private static long countAdmitted(List<Permit> permits) {
    return permits.stream().filter(permit -> permit.getAdmission().isDone()).count();
  }
}
