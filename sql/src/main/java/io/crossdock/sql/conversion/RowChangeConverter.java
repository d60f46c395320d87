package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.Statement.RowAction;
import io.crossdock.sql.Statement.RowCommand;
import io.crossdock.sql.conversion.ChangeWriter.RowAddress;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.decorrelation.Repeatability;
import io.crossdock.sql.syntax.RowChange;
import io.crossdock.sql.syntax.RowChange.MatchKind;
import io.crossdock.sql.validation.AlgebraNodes;
import io.crossdock.sql.validation.AnalyzedRowChange;
import io.crossdock.sql.validation.AnalyzedRowChange.Clause;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.rex.RexNode;

/**
 * Plans which rows an UPDATE, DELETE, MERGE or REPLACE WHERE changes and inserts. The source and
 * each condition are evaluated once. {@link ChangeWriter} applies the changes to the table's files.
 */
final class RowChangeConverter {
  private final QueryContext context;
  private final AnalyzedRowChange change;
  private final RowCommand command;
  private final RelationConverter relations;
  private final ChangeWriter writer;
  private final AssignmentConverter assignments;
  private final ChangeWriter.TargetScan target;
  private final List<Clause> clauses;

  RowChangeConverter(
      QueryContext context, AnalyzedRowChange change, boolean writesDeletionVectors) {
    this.context = context;
    this.change = change;
    command = change.syntax().command();
    relations = new RelationConverter(context);
    PlanNode.TableScan table =
        (PlanNode.TableScan)
            relations.convertNode(change.getFromClause(MatchKind.NOT_MATCHED_BY_SOURCE)).node();
    List<TableColumn> columns = table.columns().stream().map(PlanNode.ScanColumn::source).toList();
    ScanSource.IcebergTable source = (ScanSource.IcebergTable) table.source();
    writer =
        writesDeletionVectors
            ? new MergeOnReadWriter(context, source, columns)
            : new CopyOnWriteWriter(context, source, columns);
    assignments = new AssignmentConverter(context, columns);
    target = writer.createSearchScan();
    context.coercions.modifiers.copyModifiers(table.getOutputColumns(), target.values());
    clauses =
        Stream.of(MatchKind.values()).flatMap(match -> change.listClauses(match).stream()).toList();
  }

  PlanNode convertChange() {
    List<PlanNode> branches =
        new ArrayList<>(command == RowCommand.MERGE ? convertMerge() : convertSingleClause());
    RowChange.NewRows newRows = change.syntax().newRows();
    if (newRows != null) {
      branches.add(convertNewRows(newRows.columnNames()));
    }
    return context.concatenateRows(branches);
  }

  private List<PlanNode> convertSingleClause() {
    boolean hasSource = change.syntax().source() != null;
    RexNode condition = change.getLeadingCondition(MatchKind.MATCHED);
    PlanNode input = target.node();
    List<Column> fields = target.values();
    if (hasSource) {
      ConvertedPlan source = convertSource();
      input = PlanNode.Join.of(JoinType.INNER, source.node(), input, null, null);
      fields = Stream.concat(source.fields().stream(), fields.stream()).toList();
    }
    context.registerFromItems(change.getFromClause(MatchKind.MATCHED), fields);
    PlanNode matches = relations.applyCondition(input, fields, condition, "WHERE");
    if (command == RowCommand.INSERT && !Repeatability.isRepeatable(matches)) {
      throw QueryException.createUnsupported(
          "a REPLACE WHERE condition that depends on a volatile function, LIMIT or the order of ties");
    }
    PlanBuilder builder = new PlanBuilder(context, matches);
    List<Expression> values = convertValues(clauses.getFirst(), builder, fields);
    PlanNode rows = builder.getNode();
    if (!hasSource
        && !AlgebraNodes.containsSubquery(condition)
        && Repeatability.isRepeatable(matches)) {
      return writer.applyByPredicate(
          target,
          (PlanNode.Filter) matches,
          command == RowCommand.UPDATE
              ? writer.createUpdatedRows(rows, target.address(), values)
              : null,
          command != RowCommand.INSERT);
    }
    PlanNode changes =
        writer.createChanges(rows, target.address(), command != RowCommand.UPDATE, values);
    return writer.applyByPosition(
        hasSource ? keepOneChangePerRow(changes) : changes,
        listUpdatedNames(),
        command != RowCommand.INSERT);
  }

  private List<PlanNode> convertMerge() {
    ConvertedPlan source = convertSource();
    Column sourceMark = context.createColumn("has_source", DataType.BOOLEAN);
    List<Column> inputs =
        Stream.of(
                source.fields(),
                target.values(),
                target.address().listColumns(),
                List.of(sourceMark))
            .flatMap(List::stream)
            .toList();
    context.registerFromItems(change.getFromClause(MatchKind.MATCHED), inputs);
    ConvertedPlan join =
        relations.joinInputs(
            chooseJoinType(),
            LogicalNodes.appendColumn(source.node(), sourceMark, Literal.ofBoolean(true)),
            target.node(),
            inputs,
            change.getLeadingCondition(MatchKind.MATCHED));
    int addressIndex = inputs.indexOf(target.address().file());
    List<Column> fields = join.fields().subList(0, addressIndex);
    RowAddress address = RowAddress.of(join.fields().subList(addressIndex, inputs.size()));

    PlanBuilder builder = new PlanBuilder(context, join.node());
    Column clauseIndex =
        builder.computeColumn(
            new Expression.Case(
                List.of(
                    new Expression.When(
                        new Expression.IsNull(address.position()),
                        selectClause(MatchKind.NOT_MATCHED_BY_TARGET, builder, fields)),
                    new Expression.When(
                        new Expression.IsNull(join.fields().getLast()),
                        selectClause(MatchKind.NOT_MATCHED_BY_SOURCE, builder, fields))),
                selectClause(MatchKind.MATCHED, builder, fields)));
    PlanNode matches =
        new PlanNode.Filter(
            builder.getNode(), new Expression.Not(new Expression.IsNull(clauseIndex)));
    if (clauses.stream().filter(RowChangeConverter::hasEffect).count() > 1) {
      matches = context.materializer.materializeRows(matches);
    }

    List<PlanNode> changes = new ArrayList<>();
    List<PlanNode> branches = new ArrayList<>();
    for (int index = 0; index < clauses.size(); index++) {
      Clause clause = clauses.get(index);
      if (!hasEffect(clause)) {
        continue;
      }
      PlanCopier copier = new PlanCopier(context.ids);
      PlanBuilder rows =
          new PlanBuilder(
              context,
              copier.copyPlan(
                  new PlanNode.Filter(
                      matches,
                      new Expression.Comparison(
                          ComparisonOperator.EQUAL,
                          clauseIndex,
                          Literal.ofLong(DataType.INTEGER, index)))));
      List<Column> copiedFields = copier.getCopies(fields);
      context.coercions.modifiers.copyModifiers(fields, copiedFields);
      List<Expression> values = convertValues(clause, rows, copiedFields);
      RowAction action = clause.syntax().action();
      if (action == RowAction.INSERT) {
        branches.add(writer.createInsertedRows(rows.getNode(), values, ChangeWriter.ONE_ROW));
      } else {
        changes.add(
            writer.createChanges(
                rows.getNode(),
                RowAddress.of(copier.getCopies(address.listColumns())),
                action == RowAction.DELETE,
                values));
      }
    }
    if (!changes.isEmpty()) {
      branches.addAll(
          0,
          writer.applyByPosition(
              keepOneChangePerRow(context.concatenateRows(changes)), listUpdatedNames(), true));
    }
    return branches.isEmpty() ? List.of(writer.createEmptyRows()) : branches;
  }

  private ConvertedPlan convertSource() {
    return relations.convertNode(change.getFromClause(MatchKind.MATCHED).getInput(0));
  }

  private static boolean hasEffect(Clause clause) {
    return clause.syntax().action() != RowAction.NOTHING;
  }

  private JoinType chooseJoinType() {
    boolean keepsTarget =
        change.listClauses(MatchKind.NOT_MATCHED_BY_SOURCE).stream()
            .anyMatch(RowChangeConverter::hasEffect);
    if (change.listClauses(MatchKind.NOT_MATCHED_BY_TARGET).stream()
        .anyMatch(RowChangeConverter::hasEffect)) {
      return keepsTarget ? JoinType.FULL : JoinType.LEFT;
    }
    return keepsTarget ? JoinType.RIGHT : JoinType.INNER;
  }

  /** Returns the index of the first clause of {@code match} that applies; NULL for no effect. */
  private Expression selectClause(MatchKind match, PlanBuilder builder, List<Column> fields) {
    ExpressionConverter converter = createConverter(match, builder, fields);
    Expression noClause = Literal.ofNull(DataType.INTEGER);
    List<Expression.When> branches = new ArrayList<>();
    for (int index = 0; index < clauses.size(); index++) {
      Clause clause = clauses.get(index);
      if (clause.syntax().match() == match) {
        branches.add(
            new Expression.When(
                converter.convertCondition(clause.condition(), "WHEN"),
                hasEffect(clause) ? Literal.ofLong(DataType.INTEGER, index) : noClause));
      }
    }
    return branches.isEmpty() ? noClause : new Expression.Case(branches, noClause);
  }

  /** Returns the value of each table column after {@code clause}. */
  private List<Expression> convertValues(Clause clause, PlanBuilder builder, List<Column> fields) {
    RowChange.Clause syntax = clause.syntax();
    return assignments.assignValues(
        syntax.columnNames(),
        createConverter(syntax.match(), builder, fields).convertExpressions(clause.values()),
        syntax.action() == RowAction.INSERT
            ? null
            : selectVisibleFields(MatchKind.NOT_MATCHED_BY_SOURCE, fields));
  }

  private ExpressionConverter createConverter(
      MatchKind match, PlanBuilder builder, List<Column> fields) {
    List<Column> visibleFields = selectVisibleFields(match, fields);
    context.registerFromItems(change.getFromClause(match), visibleFields);
    return new ExpressionConverter(context, builder, visibleFields, null, true);
  }

  /** {@code fields} are those of the source, then those of the target. */
  private List<Column> selectVisibleFields(MatchKind match, List<Column> fields) {
    int sourceFieldCount = fields.size() - target.values().size();
    return switch (match) {
      case MATCHED -> fields;
      case NOT_MATCHED_BY_SOURCE -> fields.subList(sourceFieldCount, fields.size());
      case NOT_MATCHED_BY_TARGET -> fields.subList(0, sourceFieldCount);
    };
  }

  private Set<String> listUpdatedNames() {
    return change.syntax().clauses().stream()
        .filter(clause -> clause.action() == RowAction.UPDATE)
        .flatMap(clause -> clause.columnNames().stream())
        .collect(Collectors.toSet());
  }

  /**
   * If several source rows match one target row, MERGE fails, and the other commands use any one.
   */
  private PlanNode keepOneChangePerRow(PlanNode changes) {
    Column number = context.createColumn("match_number", DataType.BIGINT);
    return new PlanNode.Filter(
        LogicalNodes.addRowNumber(
            changes, RowAddress.of(changes.getOutputColumns()).getKey(), List.of(), number),
        command == RowCommand.MERGE
            ? context.coercions.createCall("check_single_match", List.of(number))
            : new Expression.Comparison(ComparisonOperator.EQUAL, number, ChangeWriter.ONE_ROW));
  }

  private PlanNode convertNewRows(List<String> columnNames) {
    PlanNode rows = assignments.convertRows(change.getNewRows(), columnNames);
    PlanBuilder builder = new PlanBuilder(context, rows);
    MatchKind scope = MatchKind.NOT_MATCHED_BY_SOURCE;
    Expression condition =
        createConverter(scope, builder, rows.getOutputColumns())
            .convertCondition(change.getLeadingCondition(scope), "WHERE");
    // As a filter, the check could move below a join that removes the row.
    return writer.createInsertedRows(
        builder.getNode(),
        rows.getOutputColumns(),
        context.coercions.createCall("check_replacement_row", List.of(condition)));
  }
}
