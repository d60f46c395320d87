package io.crossdock.sql.conversion;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.array.ArrayDimensions;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.execution.window.WindowFunctions;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.decorrelation.PlanSize;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.Form;
import io.crossdock.sql.syntax.HigherOrderFunction;
import io.crossdock.sql.syntax.SetReturningFunctions;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.sql.validation.AlgebraNodes;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.jspecify.annotations.Nullable;

/**
 * Types the scalar expressions over one input. A subquery or window function extends the input's
 * plan, and its value is a column of that plan.
 */
final class ExpressionConverter {
  private final QueryContext context;
  private final Coercions coercions;
  private final PlanBuilder builder;
  private final List<Column> fields;
  private final @Nullable RowMultiplier multiplier;
  private final Predicates predicates;
  private final @Nullable Guard guard;

  /** True if CASE, COALESCE, GREATEST and LEAST return each NUMERIC operand with its own scale. */
  private final boolean preservesScales;

  /** {@code multiplier} is null where set-returning functions are not allowed. */
  ExpressionConverter(
      QueryContext context,
      PlanBuilder builder,
      List<Column> fields,
      @Nullable RowMultiplier multiplier) {
    this(context, builder, fields, multiplier, false);
  }

  ExpressionConverter(
      QueryContext context,
      PlanBuilder builder,
      List<Column> fields,
      @Nullable RowMultiplier multiplier,
      boolean preservesScales) {
    this(context, builder, fields, multiplier, preservesScales, null);
  }

  private ExpressionConverter(
      QueryContext context,
      PlanBuilder builder,
      List<Column> fields,
      @Nullable RowMultiplier multiplier,
      boolean preservesScales,
      @Nullable Guard guard) {
    this.guard = guard;
    this.preservesScales = preservesScales;
    this.context = context;
    this.builder = builder;
    this.fields = fields;
    this.multiplier = multiplier;
    coercions = context.coercions;
    predicates = new Predicates(context, builder);
  }

  /** Returns a converter for operands that are evaluated before set-returning functions. */
  ExpressionConverter withoutMultiplier() {
    return new ExpressionConverter(context, builder, fields, null);
  }

  /** Returns a converter for operands whose trailing zeros show in the result. */
  ExpressionConverter withPreservedScales() {
    return new ExpressionConverter(context, builder, fields, multiplier, true, guard);
  }

  /** Returns a converter for the operands of CASE and COALESCE. */
  private ExpressionConverter createBranchConverter() {
    return new ExpressionConverter(context, builder, fields, null, preservesScales, guard);
  }

  /** Returns a converter for operands that only the rows with a true {@code condition} reach. */
  private ExpressionConverter addGuard(Expression condition) {
    return new ExpressionConverter(
        context, builder, fields, multiplier, preservesScales, new Guard(guard, condition));
  }

  @Nullable Expression createGuardPredicate() {
    return guard == null ? null : guard.createPredicate(builder);
  }

  private SubqueryConverter createSubqueryConverter() {
    return new SubqueryConverter(
        context, builder, new ExpressionConverter(context, builder, fields, null, false, guard));
  }

  /** Applies {@code preservesScales} to the possible results of a conditional expression. */
  private List<Expression> preserveScales(List<Expression> results) {
    return preservesScales
            && TypeCoercion.hasMixedScales(results, TypeCoercion.deriveCommonType(results), true)
        ? results.stream().map(result -> coercions.convertType(result, DataType.NUMERIC)).toList()
        : results;
  }

  List<Expression> convertExpressions(List<RexNode> nodes) {
    List<Expression> expressions = new ArrayList<>(nodes.size());
    for (RexNode node : nodes) {
      expressions.add(convertExpression(node));
    }
    return expressions;
  }

  Expression convertCondition(RexNode node, String clauseName) {
    return coercions.requireBoolean(convertExpression(node), clauseName);
  }

  /** Returns the fields of a row constructor, which can still be untyped, or else the one value. */
  List<Expression> convertTuple(RexNode node) {
    return AlgebraNodes.findConstruct(node) instanceof Construct.Row row && !row.isWholeRow()
        ? convertExpressions(((RexCall) node).getOperands())
        : List.of(convertExpression(node));
  }

  /** A subquery that is compared with a row constructor can have several columns. */
  private List<Expression> convertRightOperand(List<RexNode> operands) {
    return AlgebraNodes.findConstruct(operands.getFirst()) instanceof Construct.Row row
            && !row.isWholeRow()
            && AlgebraNodes.findConstruct(operands.getLast()) == Form.SCALAR_SUBQUERY
        ? createSubqueryConverter().convertRowSubquery((RexCall) operands.getLast())
        : convertTuple(operands.getLast());
  }

  Expression convertExpression(RexNode node) {
    PlanningGuard.checkLimits();
    if (node instanceof RexInputRef reference) {
      return fields.get(reference.getIndex());
    } else if (node instanceof RexLiteral) {
      // Calcite projects a constant, which nothing reads, below an aggregation that has no inputs.
      return Literal.ofNull(DataType.INTEGER);
    }
    List<RexNode> operands = ((RexCall) node).getOperands();
    Construct construct = Objects.requireNonNull(AlgebraNodes.findConstruct(node));
    if (construct == Form.DESCRIPTION) {
      return ColumnDescriptions.describeQuery(context, ((RexSubQuery) operands.getFirst()).rel);
    } else if (SubqueryConverter.isSubquery(node)) {
      return createSubqueryConverter().convertSubquery((RexCall) node);
    }
    return switch (construct) {
      case Construct.Constant _, Construct.Parameter _ -> convertLeaf(construct);
      case Construct.OuterColumn reference -> context.getOuterColumn(reference);
      case Construct.OuterAggregate _, Construct.BoundArgument _, Construct.LambdaParameter _ ->
          context.getBoundValue(construct);
      case Construct.AggregateBinding(int id) ->
          convertBinding(new Construct.OuterAggregate(id), operands);
      case Construct.ArgumentBinding binding -> convertBinding(binding.reference(), operands);
      case Construct.MergedColumn merged ->
          coercions.modifiers.recordMerge(
              merged.sources().stream().<Expression>map(context::getOuterColumn).toList(),
              convertMergedColumn(merged, convertExpression(operands.getFirst())));
      case Construct.Operator(String name) when Coercions.findComparison(name) != null ->
          predicates.applyOperator(
              name, convertTuple(operands.getFirst()), convertRightOperand(operands));
      case Construct.Operator(String name) ->
          predicates.applyOperator(
              name,
              name.equals("||")
                  ? convertConcatenationOperands(operands)
                  : convertExpressions(operands));
      case Construct.Function(String name) -> convertFunction(name, operands);
      case Construct.Cast(TypeName type) -> convertCast(operands.getFirst(), type);
      case Construct.TryCast(TypeName type) -> convertTryCast(operands.getFirst(), type);
      case Construct.Row row -> convertRow(row, convertExpressions(operands));
      case Construct.Named _, Construct.SeparateKey _ -> convertExpression(operands.getFirst());
      case Construct.Field(String name) ->
          accessField(convertExpression(operands.getFirst()), name);
      case Construct.FieldAt field -> accessField(convertExpression(operands.getFirst()), field);
      case Construct.Quantified quantified ->
          predicates.compareWithArray(
              quantified,
              convertExpression(operands.getFirst()),
              convertExpression(operands.getLast()));
      case Construct.WindowFunction function ->
          new WindowConverter(context, builder, withoutMultiplier())
              .convertCall(function, operands);
      case Form form -> convertForm(form, operands);
      default ->
          throw new IllegalStateException("unexpected construct in an expression: " + construct);
    };
  }

  /** An array constructor keeps its element type, which a stored result can have. */
  private List<Expression> convertConcatenationOperands(List<RexNode> operands) {
    return operands.stream()
        .map(operand ->
            (AlgebraNodes.findConstruct(operand) == Form.ARRAY ? this : withPreservedScales())
                .convertExpression(operand))
        .toList();
  }

  /** Converts an item of a value list other than an operand. */
  Expression convertLeaf(Construct construct) {
    PlanningGuard.countExpression();
    return switch (construct) {
      case Construct.Constant constant -> coercions.convertConstant(constant);
      case Construct.Parameter(int number) -> coercions.getParameter(number);
      default ->
          throw new QueryException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
    };
  }

  private Expression convertForm(Form form, List<RexNode> operands) {
    return switch (form) {
      case AND -> new Expression.And(convertTerms(form, operands));
      case OR -> new Expression.Or(convertTerms(form, operands));
      case NOT -> new Expression.Not(convertCondition(operands.getFirst(), "NOT"));
      case IS_NULL, IS_NOT_NULL ->
          Predicates.testNull(
              coercions.resolveUntyped(convertExpression(operands.getFirst())),
              form == Form.IS_NULL);
      case IS_TRUE -> Predicates.testTrue(convertCondition(operands.getFirst(), "IS TRUE"));
      case IS_FALSE ->
          Predicates.testTrue(
              new Expression.Not(convertCondition(operands.getFirst(), "IS FALSE")));
      case IS_UNKNOWN -> new Expression.IsNull(convertCondition(operands.getFirst(), "IS UNKNOWN"));
      case NOT_DISTINCT ->
          predicates.applyOperator(
              ComparisonOperator.NOT_DISTINCT.getSymbol(),
              convertTuple(operands.getFirst()),
              convertTuple(operands.getLast()));
      case BETWEEN, BETWEEN_SYMMETRIC -> convertBetween(operands, form == Form.BETWEEN_SYMMETRIC);
      case IN -> convertInList(convertTuple(operands.getFirst()), (RexCall) operands.getLast());
      case CASE -> createBranchConverter().convertCase(null, operands);
      case SIMPLE_CASE ->
          createBranchConverter()
              .convertCase(
                  coercions.resolveUntyped(
                      withoutMultiplier().convertExpression(operands.getFirst())),
                  operands.subList(1, operands.size()));
      case COALESCE -> {
        List<Expression> values =
            coercions.convertPreservingScales(
                preserveScales(createBranchConverter().convertCoalesceOperands(operands)), false);
        yield coercions.modifiers.recordChoice(values, new Expression.Coalesce(values));
      }
      case NULLIF ->
          convertNullIf(
              convertExpression(operands.getFirst()), convertExpression(operands.getLast()));
      case ARRAY -> {
        if (operands.isEmpty()) {
          throw new QueryException(
              SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
        }
        List<Expression> elements = convertExpressions(operands);
        yield coercions.modifiers.recordArray(
            elements,
            coercions.createCall("array", coercions.convertPreservingScales(elements, true)));
      }
      case SUBSCRIPT ->
          operands.size() == 2
              ? convertSubscript(operands, true)
              : coercions.createCall("array_slice", convertExpressions(operands));
      case ORDINALITY -> Objects.requireNonNull(multiplier).getOrdinality();
      case WINDOW_START, WINDOW_END ->
          Objects.requireNonNull(multiplier)
              .getTimeWindowColumn(convertExpressions(operands), form == Form.WINDOW_START);
      case SESSION_START, SESSION_END ->
          Objects.requireNonNull(multiplier)
              .getSessionColumn(convertExpressions(operands), form == Form.SESSION_START);
      case OVERLAPS -> predicates.testOverlap(convertExpressions(operands));
      case WITH_TIES, DIRECT_ARGUMENT -> convertExpression(operands.getFirst());
      case SHARED ->
          builder.computeSharedColumn(operands.getFirst(), withoutMultiplier()::convertExpression);
      case ALL_FIELDS ->
          throw QueryException.createUnsupported("(row).* other than as a select item");
      case DEFAULT -> convertLeaf(form);
      case ALL_OUTPUTS ->
          throw new QueryException(
              SqlState.SYNTAX_ERROR, "ALL must be the only item of a query's GROUP BY or ORDER BY");
      case TRY ->
          TryExpressions.catchErrors(
              coercions.resolveUntyped(withoutMultiplier().convertExpression(operands.getFirst())));
      case QUERY, DESCRIPTION, EXISTS, SCALAR_SUBQUERY, ARRAY_SUBQUERY, COLLATE, OPERAND ->
          throw new IllegalStateException("unexpected construct in an expression: " + form);
    };
  }

  /** Converts the terms of an AND or OR. */
  private List<Expression> convertTerms(Form form, List<RexNode> operands) {
    List<Expression> terms = new ArrayList<>();
    ExpressionConverter converter = this;
    for (RexNode operand : operands) {
      Expression term = converter.convertCondition(operand, form.name());
      terms.add(term);
      Expression isDecisive =
          Predicates.testTrue(form == Form.OR ? term : new Expression.Not(term));
      converter = converter.addGuard(new Expression.Not(isDecisive));
    }
    return List.copyOf(terms);
  }

  private List<Expression> convertCoalesceOperands(List<RexNode> operands) {
    List<Expression> values = new ArrayList<>();
    ExpressionConverter converter = this;
    for (RexNode operand : operands) {
      values.add(converter.convertExpression(operand));
      if (!Coercions.isUntyped(values.getLast())) {
        converter = converter.addGuard(new Expression.IsNull(values.getLast()));
      }
    }
    return values;
  }

  /** With too few subscripts PostgreSQL returns NULL, whereas other systems return an array. */
  private Expression convertSubscript(List<RexNode> operands, boolean isLast) {
    Expression container =
        operands.getFirst() instanceof RexCall call
                && AlgebraNodes.findConstruct(call) == Form.SUBSCRIPT
                && call.getOperands().size() == 2
            ? convertSubscript(call.getOperands(), false)
            : convertExpression(operands.getFirst());
    if (isLast && ArrayDimensions.isMultidimensional(container.type())) {
      throw QueryException.createUnsupported(
          "fewer subscripts than array dimensions; element_at(array, index) returns an inner array");
    }
    return coercions.modifiers.recordElement(
        container,
        coercions.createCall(
            "subscript", List.of(container, convertExpression(operands.getLast()))));
  }

  /** The comparison can widen a date, a REAL or a scale, but the result is {@code value} itself. */
  private Expression convertNullIf(Expression value, Expression other) {
    if (other.type().kind() == TypeKind.NUMERIC) {
      value = coercions.convertType(value, TypeCoercion.inferOperandType(value, other.type()));
    }
    if (Objects.requireNonNullElse(
            TypeCoercion.findComparisonType(value.type(), other.type()), DataType.UNKNOWN)
        .isChar()) {
      value = value.type().isChar() ? value : coercions.convertType(value, DataType.BPCHAR);
      return coercions.createCall(
          "nullif", List.of(value, coercions.convertToVariant(other, value.type())));
    } else if (value.type().textVariant() != null
        || (Coercions.isUntyped(value) && other.type().textVariant() != null)) {
      value = coercions.convertToVariant(value, DataType.TEXT);
    }
    Expression call =
        coercions.createCall(
            "nullif",
            List.of(value, coercions.oversizedLiterals.adjustForComparison(other, value)));
    if (Coercions.isUntyped(value)) {
      return call;
    } else if (call.type().kind() == TypeKind.NUMERIC) {
      DataType valueType = TypeCoercion.toNumericType(value.type());
      return valueType.scale() == call.type().scale()
          ? call
          : coercions.convertType(call, valueType);
    }
    DataType comparisonType =
        Objects.requireNonNull(TypeCoercion.findComparisonType(value.type(), other.type()));
    DataType type =
        switch (value.type().kind()) {
          case DATE, TIMESTAMP, REAL -> value.type();
          default -> comparisonType;
        };
    if (type.equals(comparisonType) && type.equals(call.type())) {
      return call;
    }
    Expression operand = predicates.evaluateOnce(value);
    Expression isEqual = coercions.createComparison(ComparisonOperator.EQUAL, operand, other);
    return new Expression.Case(
        List.of(new Expression.When(isEqual, Literal.ofNull(type))),
        coercions.convertType(operand, type));
  }

  /**
   * As in PostgreSQL, an inner join prefers the operand that needs no conversion: a BPCHAR to a
   * CHAR(n), and a NUMERIC without a declared precision to another exact number.
   */
  private Expression chooseMergedOperand(
      Construct.MergedColumn merged, Expression value, Predicate<DataType> isCommonType) {
    TypeModifier modifier = coercions.modifiers.findModifier(value);
    if (modifier == null && !value.type().isInteger()) {
      return value;
    }
    return merged.equalSources().stream()
        .<Expression>map(context::getOuterColumn)
        .filter(source ->
            !source.type().isInteger()
                && (modifier == null || !modifier.equals(coercions.modifiers.findModifier(source))))
        .findFirst()
        .filter(source ->
            isCommonType.test(source.type()) && coercions.modifiers.findModifier(source) == null)
        .orElse(value);
  }

  /** A NUMERIC result keeps the scale of the chosen operand. */
  private Expression convertMergedColumn(Construct.MergedColumn merged, Expression value) {
    DataType type =
        TypeCoercion.getCommonType(
            merged.sources().stream()
                .map(source -> context.getOuterColumn(source).type())
                .toList());
    if (type.isBlankPadded() || value.type().isBlankPadded()) {
      return coercions.convertToVariant(
          chooseMergedOperand(merged, value, DataType::isBlankPadded), type);
    } else if (type.kind() == TypeKind.NUMERIC) {
      value = chooseMergedOperand(merged, value, source -> source.kind() == TypeKind.NUMERIC);
    }
    return type.kind() == value.type().kind()
        ? value
        : coercions.convertType(
            value,
            type.kind() == TypeKind.NUMERIC ? TypeCoercion.toNumericType(value.type()) : type);
  }

  private Expression convertFunction(String name, List<RexNode> operands) {
    if (SetReturningFunctions.hasFunction(name)) {
      if (multiplier == null) {
        throw QueryException.createUnsupported(
            "set-returning function "
                + name
                + " in a condition, CASE, aggregate or window function");
      }
      return multiplier.addFunction(name, convertExpressions(operands));
    } else if (WindowFunctions.hasFunction(name)) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
    }
    HigherOrderFunction function = HigherOrderFunction.findByName(name).orElse(null);
    if (function != null) {
      int valueCount = Math.min(function.getValueCount(), operands.size());
      return new LambdaConverter(context, withoutMultiplier(), name)
          .convertCall(
              function,
              convertExpressions(operands.subList(0, valueCount)),
              operands.subList(valueCount, operands.size()));
    }
    List<Expression> arguments =
        (Coercions.TEXT_OUTPUT_FUNCTIONS.contains(name) ? withPreservedScales() : this)
            .convertExpressions(operands);
    return SessionFunctions.createCall(
        context,
        name,
        Coercions.EXTREME_FUNCTIONS.contains(name) ? preserveScales(arguments) : arguments);
  }

  private Expression convertBinding(Construct reference, List<RexNode> operands) {
    return context.bindValue(
        reference,
        convertExpression(operands.getFirst()),
        () -> convertExpression(operands.getLast()));
  }

  private Expression convertTryCast(RexNode operand, TypeName type) {
    Expression value =
        coercions.resolveUntyped(
            (type.type().kind() == TypeKind.TEXT ? withPreservedScales() : this)
                .convertExpression(operand));
    // This raises the errors that concern the types, and not the value.
    var _ = coercions.castExplicitly(Literal.ofNull(value.type()), type);
    try {
      Expression cast = coercions.castExplicitly(value, type);
      return new Expression.Call(FunctionRegistry.TRY_CAST, List.of(cast, value), cast.type());
    } catch (QueryException e) {
      if (!e.getSqlState().isRefusalOfValue()) {
        throw e;
      }
      return Literal.ofNull(type.type());
    }
  }

  /** The cast of an array constructor applies to its elements, which need no common type. */
  private Expression convertCast(RexNode operand, TypeName type) {
    if (AlgebraNodes.findConstruct(operand) != Form.ARRAY || type.type().kind() != TypeKind.ARRAY) {
      ExpressionConverter converter =
          type.type().kind() == TypeKind.TEXT ? withPreservedScales() : this;
      return coercions.castExplicitly(converter.convertExpression(operand), type);
    }
    List<RexNode> elements = ((RexCall) operand).getOperands();
    DataType target = type.type().getElementType();
    TypeName elementType =
        new TypeName(
            type.name(),
            target,
            target.precision() > 0 ? target.precision() : TypeName.NO_MODIFIER);
    return elements.isEmpty()
        ? new Literal(type.type(), new ScalarValue.ListValue(List.of()))
        : coercions.createCall(
            "array",
            elements.stream()
                .map(element -> convertElementCast(element, type, elementType))
                .toList());
  }

  private Expression convertElementCast(RexNode element, TypeName arrayType, TypeName elementType) {
    if (AlgebraNodes.findConstruct(element) == Form.ARRAY) {
      return convertCast(element, arrayType);
    }
    Expression value =
        (elementType.type().kind() == TypeKind.TEXT ? withPreservedScales() : this)
            .convertExpression(element);
    return coercions.castExplicitly(
        value, value.type().kind() == TypeKind.ARRAY ? arrayType : elementType);
  }

  private Expression convertRow(Construct.Row row, List<Expression> values) {
    Expression call =
        coercions.createCall("row", values.stream().map(coercions::resolveUntyped).toList());
    List<DataType.Field> rowFields =
        IntStream.range(0, values.size())
            .mapToObj(i ->
                new DataType.Field(row.fieldNames().get(i), call.type().fields().get(i).type()))
            .toList();
    return coercions.modifiers.recordRow(
        values, coercions.convertType(call, PlanSize.validateType(DataType.ofRow(rowFields))));
  }

  private Expression accessField(Expression row, String name) {
    if (row.type().kind() != TypeKind.ROW) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE,
          "column notation .%s applied to type %s, which is not a composite type"
              .formatted(name, row.type()));
    }
    int index = row.type().fields().stream().map(DataType.Field::name).toList().indexOf(name);
    if (index < 0) {
      throw new QueryException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" not found in data type %s".formatted(name, row.type()));
    }
    return coercions.modifiers.recordField(new Expression.FieldAccess(row, index));
  }

  private Expression accessField(Expression row, Construct.FieldAt field) {
    int fieldCount = row.type().kind() == TypeKind.ROW ? row.type().fields().size() : 1;
    if (fieldCount != field.fieldCount()) {
      throw new QueryException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "unnest has %d columns available but %d columns specified"
              .formatted(fieldCount, field.fieldCount()));
    }
    return coercions.modifiers.recordField(new Expression.FieldAccess(row, field.index()));
  }

  private Expression convertBetween(List<RexNode> operands, boolean isSymmetric) {
    List<Expression> value = convertTuple(operands.getFirst());
    value.forEach(Predicates::validateRepeatedOperand);
    List<Expression> lowerBound = convertTuple(operands.get(1));
    // As in PostgreSQL, this comparison types a parameter before a cast in upperBound can.
    Expression lowerComparison = predicates.applyOperator(">=", value, lowerBound);
    List<Expression> upperBound = convertTuple(operands.get(2));
    Expression ascending =
        new Expression.And(
            List.of(lowerComparison, predicates.applyOperator("<=", value, upperBound)));
    if (!isSymmetric) {
      return ascending;
    }
    Expression descending =
        new Expression.And(
            List.of(
                predicates.applyOperator(">=", value, upperBound),
                predicates.applyOperator("<=", value, lowerBound)));
    return new Expression.Or(List.of(ascending, descending));
  }

  private Expression convertInList(List<Expression> value, RexCall list) {
    Iterator<RexNode> operands = list.getOperands().iterator();
    List<List<Expression>> items = new ArrayList<>();
    for (Construct item :
        ((Construct.ValueList) Objects.requireNonNull(AlgebraNodes.findConstruct(list))).items()) {
      items.add(item == Form.OPERAND ? convertTuple(operands.next()) : List.of(convertLeaf(item)));
    }
    return predicates.testMembership(value.stream().map(predicates::evaluateOnce).toList(), items);
  }

  private Expression convertCase(@Nullable Expression operand, List<RexNode> operands) {
    Expression value = operand == null ? null : predicates.evaluateOnce(operand);
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    ExpressionConverter converter = this;
    for (int i = 0; i < operands.size() - 1; i += 2) {
      conditions.add(
          value == null
              ? converter.convertCondition(operands.get(i), "CASE/WHEN")
              : coercions.createComparison(
                  ComparisonOperator.EQUAL, value, converter.convertExpression(operands.get(i))));
      Expression isSelected = Predicates.testTrue(conditions.getLast());
      results.add(converter.addGuard(isSelected).convertExpression(operands.get(i + 1)));
      converter = converter.addGuard(new Expression.Not(isSelected));
    }
    results.add(converter.convertExpression(operands.getLast()));
    List<Expression> typedResults = convertCaseResults(results);
    return coercions.modifiers.recordChoice(
        typedResults,
        new Expression.Case(
            IntStream.range(0, conditions.size())
                .mapToObj(i -> new Expression.When(conditions.get(i), typedResults.get(i)))
                .toList(),
            typedResults.getLast()));
  }

  /** As in PostgreSQL, the type of ELSE decides between CHAR, VARCHAR and TEXT. */
  private List<Expression> convertCaseResults(List<Expression> results) {
    DataType commonType = TypeCoercion.deriveCommonType(results);
    if (commonType.kind() != TypeKind.TEXT) {
      return coercions.convertToCommonType(preserveScales(results));
    }
    DataType type = TypeCoercion.getCommonType(List.of(results.getLast().type(), commonType));
    return results.stream().map(result -> coercions.convertToVariant(result, type)).toList();
  }
}
