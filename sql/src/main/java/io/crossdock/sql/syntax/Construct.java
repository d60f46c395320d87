package io.crossdock.sql.syntax;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.QualifiedName;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.jspecify.annotations.Nullable;

/** What a scalar expression is, apart from its operands. Equal constructs have equal meaning. */
public sealed interface Construct {
  /** The constructs that have no attributes. */
  enum Form implements Construct {
    AND,
    OR,
    NOT,
    IS_NULL,
    IS_NOT_NULL,
    IS_TRUE,
    IS_FALSE,
    IS_UNKNOWN,
    NOT_DISTINCT,
    COALESCE,
    NULLIF,
    ARRAY,
    SUBSCRIPT,
    /** Operands: the value and the two bounds. */
    BETWEEN,
    /** Like {@link #BETWEEN}, with the bounds in either order. */
    BETWEEN_SYMMETRIC,
    /** Operands: pairs of a condition and a result, then the default result. */
    CASE,
    /** Operands: the value, pairs of a compared value and a result, then the default result. */
    SIMPLE_CASE,
    /** Operands: the value and a {@link ValueList}. */
    IN,
    /** Holds a query, as the last operand of a subquery expression. */
    QUERY,
    EXISTS,
    SCALAR_SUBQUERY,
    ARRAY_SUBQUERY,
    /** The name and type of each column of its subquery, which does not run. */
    DESCRIPTION,
    /** The keyword DEFAULT in the VALUES of an INSERT. */
    DEFAULT,
    /** The position of a row among those of the set-returning functions of its select list. */
    ORDINALITY,
    /** A column of TUMBLE or HOP. Operands: the time, the slide and the size. */
    WINDOW_START,
    /** Like {@link #WINDOW_START}. */
    WINDOW_END,
    /** A column of SESSION. Operands: the time, the gap and the partition keys. */
    SESSION_START,
    /** Like {@link #SESSION_START}. */
    SESSION_END,
    /** Operands: the start and the end or length of each of two periods. */
    OVERLAPS,
    /** {@code (row).*}, which is valid as a select item. */
    ALL_FIELDS,
    /** Holds the row count of FETCH ... WITH TIES. */
    WITH_TIES,
    /** A value that is computed once per row, although the select list has several copies of it. */
    SHARED,
    /** An argument before WITHIN GROUP, which has one value for each group. */
    DIRECT_ARGUMENT,
    /** A name with COLLATE, which as a sort key is an expression and not an output name. */
    COLLATE,
    /** In a {@link ValueList}, the next operand. */
    OPERAND,
    /** The keyword of GROUP BY ALL and ORDER BY ALL. */
    ALL_OUTPUTS,
    /** Its operand, or NULL where that has a data error. */
    TRY
  }

  /** Holds the condition of an {@link ExtendedJoin}. */
  enum JoinKind implements Construct {
    SEMI,
    ANTI,
    ASOF
  }

  /** The lexical class of a constant. */
  enum ConstantKind {
    NULL,
    BOOLEAN,
    NUMBER,
    STRING
  }

  /** A literal. {@code type} is that of {@code type 'text'} or {@code 'text'::type}. */
  record Constant(ConstantKind kind, String text, @Nullable TypeName type) implements Construct {}

  /** {@code $number}. */
  record Parameter(int number) implements Construct {}

  /** A scalar or set-returning function. */
  record Function(String name) implements Construct {}

  /** A prefix or infix operator. */
  record Operator(String name) implements Construct {}

  record Cast(TypeName type) implements Construct {}

  record TryCast(TypeName type) implements Construct {}

  /** A call of a function of CREATE FUNCTION by its qualified name. */
  record QualifiedFunction(QualifiedName name) implements Construct {}

  /** A row constructor, or all columns of a FROM item if {@code isWholeRow}. */
  record Row(List<String> fieldNames, boolean isWholeRow) implements Construct {}

  /** Gives its operand a default column name. */
  record Named(String name) implements Construct {}

  /**
   * One of several equal select items that are separate keys of grouping sets.
   *
   * @param offset its index in the select list, minus that of the item that GROUP BY names first.
   *     It exceeds every index if the items differ in their syntax
   */
  record SeparateKey(int offset) implements Construct {}

  record Field(String name) implements Construct {}

  /** The field at {@code index} of a row that must have {@code fieldCount} fields. */
  record FieldAt(int index, int fieldCount) implements Construct {}

  /**
   * Identifies a lambda among those that enclose an expression.
   *
   * @param callDepth the number of enclosing user functions, whose arguments can read other lambdas
   * @param lambdaDepth the number of enclosing lambdas within one text
   */
  record LambdaId(int callDepth, int lambdaDepth) {}

  /** Operand: the body. */
  record Lambda(LambdaId id, int parameterCount) implements Construct {}

  record LambdaParameter(LambdaId lambda, int index) implements Construct {}

  /**
   * An IN list, or one column of VALUES. Constants and parameters are items and not operands, so
   * that Calcite does no work for them.
   */
  record ValueList(List<Construct> items) implements Construct {}

  /** {@code value operator ANY | ALL (array or query)}. */
  record Quantified(String operator, boolean isAll) implements Construct {}

  /** The direction of a sort key. */
  record SortOrder(boolean isAscending, boolean nullsFirst) {}

  /** Operands: the arguments, the sort keys, then the filter. */
  record Aggregate(
      String name,
      int argumentCount,
      boolean isDistinct,
      List<SortOrder> sortOrders,
      boolean isWithinGroup,
      boolean hasFilter)
      implements Construct {}

  /** Operands: the arguments, the filter, then a {@link WindowSpecification}. */
  record WindowFunction(
      String name, int argumentCount, boolean isDistinct, boolean hasFilter, boolean ignoresNulls)
      implements Construct {}

  /** A window frame without its offsets. */
  record Frame(
      WindowCall.FrameMode mode,
      WindowCall.BoundKind start,
      WindowCall.BoundKind end,
      WindowCall.Exclusion exclusion) {}

  /**
   * Operands: the partition keys, the sort keys, then the offsets of the frame.
   *
   * @param baseName a window of the WINDOW clause that this one extends
   */
  record WindowSpecification(
      @Nullable String baseName,
      int partitionKeyCount,
      List<SortOrder> sortOrders,
      @Nullable Frame frame)
      implements Construct {}

  /** A select item: all columns, of which the first have new names. */
  record RenamedStar(String relationName, List<String> names) implements Construct {}

  /**
   * A select item: a star with EXCLUDE, REPLACE or RENAME. Operands: the replacements.
   *
   * @param qualifier the names before the star
   */
  record ModifiedStar(
      List<String> qualifier,
      List<List<String>> excludedNames,
      List<String> replacedNames,
      Map<String, String> newNames)
      implements Construct {}

  /**
   * The select item of an input of UNION BY NAME: the columns of {@code left} and then the others
   * of {@code right}, with NULL for those that the input lacks.
   */
  record UnionColumns(SqlNode left, SqlNode right) implements Construct {}

  /** A column of an enclosing query, or of an earlier FROM item, after name resolution. */
  record OuterColumn(SqlValidatorNamespace fromItem, int index) implements Construct {}

  /** In a subquery, the result of an aggregate of an enclosing query. */
  record OuterAggregate(int id) implements Construct {}

  /** Operands: an aggregate, and the result, which reads it as {@link OuterAggregate}. */
  record AggregateBinding(int id) implements Construct {}

  /** In the body of a user function, the value of the enclosing {@link ArgumentBinding}. */
  record BoundArgument(int callDepth, int index) implements Construct {}

  /** Operands: an argument of a user function, which is converted once, and the body. */
  record ArgumentBinding(BoundArgument reference) implements Construct {}

  /**
   * The column that USING merges from {@code sources}: its operand, in their common type.
   *
   * @param equalSources those that inner joins make equal to the operand in every row
   */
  record MergedColumn(List<OuterColumn> sources, List<OuterColumn> equalSources)
      implements Construct {}

  /** Returns true for a function such as {@code random}, whose calls have independent values. */
  default boolean isVolatile() {
    return this instanceof Function(String name) && !FunctionRegistry.isDeterministic(name);
  }
}
