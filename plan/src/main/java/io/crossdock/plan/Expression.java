package io.crossdock.plan;

import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A typed scalar expression with SQL's three-valued logic. Every conversion is an explicit {@link
 * Cast}.
 */
public sealed interface Expression
    permits Column,
        Expression.Literal,
        Expression.Call,
        Expression.Cast,
        Expression.Comparison,
        Expression.And,
        Expression.Or,
        Expression.Not,
        Expression.IsNull,
        Expression.InList,
        Expression.Case,
        Expression.Coalesce,
        Expression.FieldAccess,
        Expression.Lambda,
        Expression.Variable {
  DataType type();

  /** A constant. */
  record Literal(DataType type, ScalarValue value) implements Expression {
    public static Literal ofBoolean(boolean value) {
      return new Literal(DataType.BOOLEAN, new ScalarValue.BooleanValue(value));
    }

    /** Returns a literal of a type whose physical type is INT or LONG. */
    public static Literal ofLong(DataType type, long value) {
      return new Literal(type, new ScalarValue.LongValue(value));
    }

    public static Literal ofText(String text) {
      return new Literal(DataType.TEXT, ScalarValue.ofText(text));
    }

    public static Literal ofNull(DataType type) {
      return new Literal(type, ScalarValue.ofNull());
    }
  }

  /** A function of the function registry. An operator is named by its symbol, such as {@code +}. */
  record Call(String name, List<Expression> arguments, DataType type) implements Expression {
    /** Converts the names in the stored plans of 20858241. */
    public Call {
      name =
          switch (name) {
            case "checked_jsonb_set" -> "jsonb_set";
            case "checked_jsonb_delete_path" -> "#-";
            case "checked_array_position" -> "array_position";
            case "checked_regexp_instr" -> "regexp_instr";
            default -> name;
          };
    }
  }

  /** A conversion that fails if the value does not fit. */
  record Cast(Expression operand, DataType type) implements Expression {}

  /** Compares two values of the same type. */
  record Comparison(ComparisonOperator operator, Expression left, Expression right)
      implements Expression {
    @Override
    public DataType type() {
      return DataType.BOOLEAN;
    }
  }

  /** A term is evaluated only for the rows that no earlier term made false. */
  record And(List<Expression> terms) implements Expression {
    @Override
    public DataType type() {
      return DataType.BOOLEAN;
    }
  }

  /** A term is evaluated only for the rows that no earlier term made true. */
  record Or(List<Expression> terms) implements Expression {
    @Override
    public DataType type() {
      return DataType.BOOLEAN;
    }
  }

  /** Negation. */
  record Not(Expression operand) implements Expression {
    @Override
    public DataType type() {
      return DataType.BOOLEAN;
    }
  }

  /** {@code IS NULL}; never NULL itself. */
  record IsNull(Expression operand) implements Expression {
    @Override
    public DataType type() {
      return DataType.BOOLEAN;
    }
  }

  /** {@code IN} over constants of the operand's type, which may include NULL. */
  record InList(Expression operand, List<ScalarValue> values) implements Expression {
    @Override
    public DataType type() {
      return DataType.BOOLEAN;
    }
  }

  /** One branch of a {@link Case}. */
  record When(Expression condition, Expression result) {}

  /** A searched {@code CASE}. A branch is evaluated only for the rows that reach it. */
  record Case(List<When> branches, Expression defaultResult) implements Expression {
    @Override
    public DataType type() {
      return defaultResult.type();
    }
  }

  /** The first non-NULL operand. An operand is evaluated only for the rows that reach it. */
  record Coalesce(List<Expression> operands) implements Expression {
    @Override
    public DataType type() {
      return operands.getFirst().type();
    }
  }

  /** A field of a ROW value. */
  record FieldAccess(Expression operand, int fieldIndex) implements Expression {
    @Override
    public DataType type() {
      return operand.type().fields().get(fieldIndex).type();
    }
  }

  /**
   * An argument of a higher-order function. It has no children: {@code body} reads no column, but
   * only variables, so no rewrite can move a part of it out of its scope.
   */
  record Lambda(Expression body) implements Expression {
    @Override
    public DataType type() {
      return body.type();
    }
  }

  /**
   * In the body of a {@link Lambda}, a parameter, or after those one of the call's arguments that
   * follow the lambda.
   */
  record Variable(int index, DataType type) implements Expression {}

  default List<Expression> getChildren() {
    return switch (this) {
      case Column _, Literal _, Lambda _, Variable _ -> List.of();
      case Call call -> call.arguments();
      case Cast cast -> List.of(cast.operand());
      case Comparison comparison -> List.of(comparison.left(), comparison.right());
      case And and -> and.terms();
      case Or or -> or.terms();
      case Not not -> List.of(not.operand());
      case IsNull isNull -> List.of(isNull.operand());
      case InList inList -> List.of(inList.operand());
      case Coalesce coalesce -> coalesce.operands();
      case FieldAccess access -> List.of(access.operand());
      case Case(List<When> branches, Expression defaultResult) -> {
        List<Expression> children = new ArrayList<>();
        for (When branch : branches) {
          children.add(branch.condition());
          children.add(branch.result());
        }
        children.add(defaultResult);
        yield children;
      }
    };
  }

  /** Returns this expression with {@code mapper} applied to each direct child. */
  default Expression mapChildren(UnaryOperator<Expression> mapper) {
    return switch (this) {
      case Column _, Literal _, Lambda _, Variable _ -> this;
      case Call call -> new Call(call.name(), mapAll(call.arguments(), mapper), call.type());
      case Cast cast -> new Cast(mapper.apply(cast.operand()), cast.type());
      case Comparison comparison ->
          new Comparison(
              comparison.operator(),
              mapper.apply(comparison.left()),
              mapper.apply(comparison.right()));
      case And and -> new And(mapAll(and.terms(), mapper));
      case Or or -> new Or(mapAll(or.terms(), mapper));
      case Not not -> new Not(mapper.apply(not.operand()));
      case IsNull isNull -> new IsNull(mapper.apply(isNull.operand()));
      case InList inList -> new InList(mapper.apply(inList.operand()), inList.values());
      case Coalesce coalesce -> new Coalesce(mapAll(coalesce.operands(), mapper));
      case FieldAccess access ->
          new FieldAccess(mapper.apply(access.operand()), access.fieldIndex());
      case Case(List<When> branches, Expression defaultResult) ->
          new Case(
              branches.stream()
                  .map(branch ->
                      new When(mapper.apply(branch.condition()), mapper.apply(branch.result())))
                  .toList(),
              mapper.apply(defaultResult));
    };
  }

  private static List<Expression> mapAll(
      List<Expression> expressions, UnaryOperator<Expression> mapper) {
    return expressions.stream().map(mapper).toList();
  }
}
