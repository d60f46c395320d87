package io.crossdock.sql.optimizer.cost;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Connects the plans of one statement with its executions. A plan lists the estimates on which its
 * broadcasts and single tasks rely, and the next plan gets the errors that were observed.
 */
public final class SizeFeedback {
  /**
   * A stage whose whole output one task, or every worker, reads.
   *
   * @param maxRowCount the most rows that fit the memory of a reader
   */
  public record SizeCheck(
      int stageId, SubplanKey key, double estimatedRowCount, double maxRowCount) {}

  private final Map<SubplanKey, Double> factors;
  private final List<SizeCheck> checks = new ArrayList<>();

  private final @Nullable GroupAdvisor groupAdvisor;

  public SizeFeedback() {
    this(null);
  }

  /** A caller that passes an advisor must start a speculative plan again if it fails. */
  public SizeFeedback(@Nullable GroupAdvisor groupAdvisor) {
    this(Map.of(), groupAdvisor);
  }

  private SizeFeedback(Map<SubplanKey, Double> factors, @Nullable GroupAdvisor groupAdvisor) {
    this.factors = factors;
    this.groupAdvisor = groupAdvisor;
  }

  public @Nullable GroupAdvisor getGroupAdvisor() {
    return groupAdvisor;
  }

  /** Returns the feedback for a new plan that is not speculative. */
  public SizeFeedback withoutGroupAdvisor() {
    return new SizeFeedback(factors, null);
  }

  /** Returns the feedback for a new plan, in which the stage of {@code check} has these rows. */
  public SizeFeedback withObservation(SizeCheck check, double rowCount) {
    Map<SubplanKey, Double> next = new LinkedHashMap<>(factors);
    next.merge(check.key, rowCount / check.estimatedRowCount, (first, second) -> first * second);
    return new SizeFeedback(next, groupAdvisor);
  }

  public boolean hasObservations() {
    return !factors.isEmpty();
  }

  /** Returns the correction of {@code node}: the errors of the subplans that it completes. */
  public double getFactor(SubplanKey node, List<SubplanKey> inputs) {
    double product = 1;
    for (Map.Entry<SubplanKey, Double> entry : factors.entrySet()) {
      if (node.includesSubplan(entry.getKey())
          && inputs.stream().noneMatch(input -> input.includesSubplan(entry.getKey()))) {
        product *= entry.getValue();
      }
    }
    return product;
  }

  /** Precedes each plan, because the checks name the stages of one. */
  public void clearChecks() {
    checks.clear();
  }

  public void addCheck(SizeCheck check) {
    checks.add(check);
  }

  public List<SizeCheck> listChecks() {
    return List.copyOf(checks);
  }
}
