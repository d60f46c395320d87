package io.crossdock.streaming.checkpoint;

import ch.qos.logback.classic.Level;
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
    long firstSeed = Long.getLong("firstSeed", 0);
    for (long seed = firstSeed; seed < firstSeed + Long.getLong("seedCount", 2250); seed++) {
      try {
        new CheckpointSimulation(seed).run();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("the simulation failed with seed " + seed, e);
      }
    }
  }
}
