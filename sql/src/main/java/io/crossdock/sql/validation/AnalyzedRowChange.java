package io.crossdock.sql.validation;

import io.crossdock.sql.syntax.RowChange;
import io.crossdock.sql.syntax.RowChange.MatchKind;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;

/** A row change and the algebra of its {@link RowChange#createScopeQuery scope query}. */
public record AnalyzedRowChange(RowChange syntax, RelNode root) {
  /** A clause whose expressions read the fields of {@link #getFromClause}. */
  public record Clause(RowChange.Clause syntax, RexNode condition, List<RexNode> values) {}

  /** Returns the source, the target, or for MATCHED with a source, their join in that order. */
  public RelNode getFromClause(MatchKind match) {
    return getScope(match).getInput(0);
  }

  public RexNode getLeadingCondition(MatchKind match) {
    return getElements(getScope(match)).getFirst();
  }

  public List<Clause> listClauses(MatchKind match) {
    List<RexNode> elements = getElements(getScope(match));
    List<Clause> clauses = new ArrayList<>();
    for (RowChange.Clause clause : syntax.clauses()) {
      if (clause.match() == match) {
        List<RexNode> operands = ((RexCall) elements.get(clauses.size() + 1)).getOperands();
        clauses.add(new Clause(clause, operands.getFirst(), operands.subList(1, operands.size())));
      }
    }
    return clauses;
  }

  /** Returns the query of REPLACE WHERE. */
  public RelNode getNewRows() {
    return getSubquery(MatchKind.values().length);
  }

  private RelNode getScope(MatchKind match) {
    return getSubquery(List.of(MatchKind.values()).indexOf(match));
  }

  private RelNode getSubquery(int index) {
    return ((RexSubQuery) getElements(root).get(index)).rel;
  }

  private static List<RexNode> getElements(RelNode query) {
    return ((RexCall) ((LogicalProject) query).getProjects().getFirst()).getOperands();
  }
}
