package io.crossdock.streaming.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Repeat one schedule with {@code -DfirstSeed=N -DseedCount=1}. */
class CheckpointSimulationTest {
  private static final ch.qos.logback.classic.Logger COORDINATOR_LOGGER =
      (ch.qos.logback.classic.Logger) LoggerFactory.getLogger(CheckpointCoordinator.class);

  @BeforeAll
  static void disableLog() {
    COORDINATOR_LOGGER.setLevel(Level.OFF);
  }

  @AfterAll
  static void enableLog() {
    COORDINATOR_LOGGER.setLevel(null);
  }

  @Test
  void commitsEachEventExactlyOnceUnderFaults() {
    runSimulations(false, 2250);
  }

  @Test
  void losesNoStagedCheckpointAndNeverGoesBack() {
    assertThat(runSimulations(true, 500)).as("the runs with a replay").isPositive();
  }

  @Test
  void backlogOfASlowStoreStaysBounded() {
    assertThat(new CheckpointSimulation(0, true).measureStatementOnSlowStore())
        .isLessThan(Duration.ofMinutes(1));
  }

  private static int runSimulations(boolean stagesFiles, long defaultSeedCount) {
    int replayCount = 0;
    long firstSeed = Long.getLong("firstSeed", 0);
    for (long seed = firstSeed;
        seed < firstSeed + Long.getLong("seedCount", defaultSeedCount);
        seed++) {
      CheckpointSimulation simulation = new CheckpointSimulation(seed, stagesFiles);
      try {
        simulation.run();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("the simulation failed with seed " + seed, e);
      }
      replayCount += simulation.hasReplayed() ? 1 : 0;
    }
    return replayCount;
  }
}
