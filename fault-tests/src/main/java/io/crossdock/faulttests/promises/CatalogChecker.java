package io.crossdock.faulttests.promises;

import io.crossdock.faulttests.promises.Operation.Kind;
import io.crossdock.faulttests.promises.Violation.Promise;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks each probe against the preceding changes. No change overlaps a probe of its objects. */
final class CatalogChecker {
  private CatalogChecker() {}

  static List<Violation> findViolations(List<Operation> operations) {
    List<Violation> violations = new ArrayList<>();
    Map<String, Set<CatalogStep>> possibleStepsById = new HashMap<>();
    for (Operation operation : operations) {
      if (operation.kind() != Kind.CHANGE_CATALOG && operation.kind() != Kind.PROBE_CATALOG) {
        continue;
      }
      String[] idAndName = operation.subject().split("/", -1);
      Set<CatalogStep> possibleSteps =
          possibleStepsById.computeIfAbsent(idAndName[0], _ -> EnumSet.noneOf(CatalogStep.class));
      if (operation.kind() == Kind.PROBE_CATALOG) {
        CatalogProbe probe = CatalogProbe.valueOf(idAndName[1]);
        List<String> expectedOutcomes =
            possibleSteps.stream().map(step -> step.getExpectedOutcome(probe)).toList();
        CatalogProbe.findOutcome(operation)
            .filter(outcome -> !expectedOutcomes.contains(outcome))
            .map(outcome ->
                "%s: the outcome is %s, expected %s after %s"
                    .formatted(operation.formatSummary(), outcome, expectedOutcomes, possibleSteps))
            .ifPresent(text -> violations.add(new Violation(Promise.CATALOG_CHANGE, text)));
      } else if (operation.isSuccessful() || operation.isOutcomeUnknown()) {
        if (operation.isSuccessful()) {
          possibleSteps.clear();
        }
        possibleSteps.add(CatalogStep.valueOf(idAndName[1]));
      }
    }
    return violations;
  }
}
