package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.crossdock.scheduler.stage.Simulation.Faults;
import io.crossdock.scheduler.stage.Simulation.Mechanism;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Replay a failure with {@code -Dsimulation.seed=N}; run more with {@code -Dsimulation.count=N}.
 */
class SchedulerSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
  private static final int SEED_COUNT =
      Integer.getInteger("simulation.count", FIRST_SEED == 0 ? 2000 : 1);

  @Test
  void noJobFailsAfterOneWorkerCrash() {
    runSeeds(Faults.ONE_CRASH, Mechanism.EARLY_START, Mechanism.REPLACED_INPUT);
  }

  @Test
  void noJobFailsAfterRepeatedWorkerCrashes() {
    runSeeds(Faults.CRASHES, Mechanism.DIVIDED_TASK);
  }

  @Test
  void onlyTheJobThatExhaustsHeapsFails() {
    runSeeds(Faults.HEAP_EXHAUSTION);
  }

  @Test
  void onlyStalledTasksGetASpeculativeAttempt() {
    runSeeds(Faults.ONE_HANG);
  }

  @Test
  void throttledBatchJobsFinishWithinTheirTaskLimit() {
    runSeeds(Faults.THROTTLE);
  }

  @Test
  void adoptionRepeatsNoReportedTask() {
    runSeeds(Faults.FAILOVERS);
  }

  @Test
  void answersAreRightOrExplicitErrorsUnderAnyFaults() {
    runSeeds(
        Faults.ALL, Mechanism.SEVERAL_DRIVERS, Mechanism.EARLY_START, Mechanism.REPLACED_INPUT);
  }

  @Test
  void queriesFinishWhileAWorkerIsFrozen() {
    runSeeds(Faults.ONE_FREEZE, Mechanism.HEDGE);
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASHES", "FAILOVERS", "ONE_FREEZE", "ALL"})
  void aStageThatEndsEarlyHasEnoughRows(Faults faults) {
    runSeeds(faults, Mechanism.EARLY_LIMIT);
  }

  @Test
  void awaitedReplicaIsUsedIfItsProducerFreezesAfterTheCommit() {
    Simulation simulation = new Simulation(3111, Faults.ONE_FREEZE);
    simulation.hasLimits = true;
    simulation.run(5);
    assertThat(simulation.succeededJobCount).isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASHES", "ONE_FREEZE", "ALL"})
  void wideStagesSurviveFaults(Faults faults) {
    long succeededJobCount = 0;
    for (long seed = 0; seed < 30; seed++) {
      Simulation simulation = new Simulation(seed, faults);
      simulation.run(RelayPlan.MIN_WORKER_COUNT + 8);
      succeededJobCount += simulation.succeededJobCount;
    }

    assertThat(succeededJobCount).isGreaterThanOrEqualTo(15);
  }

  @Test
  void schedulesOnAThousandWorkers() {
    Simulation simulation = new Simulation(1, Faults.ONE_CRASH);
    simulation.run(1000);
    assertThat(simulation.succeededJobCount).isPositive();
  }

  private static void runSeeds(Faults faults, Mechanism... expectedMechanisms) {
    long succeededJobCount = 0;
    Multiset<Mechanism> mechanismCounts = HashMultiset.create();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      Simulation simulation = new Simulation(seed, faults);
      simulation.hasLimits = List.of(expectedMechanisms).contains(Mechanism.EARLY_LIMIT);
      try {
        simulation.run(2 + (int) (seed % 4));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "simulation.seed=%d failed with faults %s: %s".formatted(seed, faults, e.getMessage()),
            e);
      }
      succeededJobCount += simulation.succeededJobCount;
      mechanismCounts.addAll(simulation.mechanismCounts);
    }
    for (Mechanism mechanism : Lists.asList(Mechanism.SPLIT_PARTITION, expectedMechanisms)) {
      assertThat(mechanismCounts.count(mechanism))
          .as("uses of %s", mechanism)
          .isGreaterThanOrEqualTo(SEED_COUNT / 20);
    }
    assertThat(succeededJobCount).isGreaterThanOrEqualTo(SEED_COUNT / 2);
  }
}
