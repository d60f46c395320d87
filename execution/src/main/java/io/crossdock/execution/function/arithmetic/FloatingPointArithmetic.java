package io.crossdock.execution.function.arithmetic;

import static io.crossdock.execution.function.kernel.Kernels.copyFirstArgument;
import static io.crossdock.execution.function.kernel.Kernels.createDivisionByZero;
import static io.crossdock.execution.function.kernel.Kernels.getDoubles;
import static io.crossdock.execution.function.kernel.Kernels.resetDoubles;
import static io.crossdock.execution.function.kernel.Trait.DENSE;
import static io.crossdock.execution.function.kernel.Trait.INFALLIBLE;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.execution.function.numeric.NumericErrors;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.TypeKind;

/** REAL and DOUBLE operators. As in PostgreSQL, overflow and underflow are errors. */
public final class FloatingPointArithmetic {
  private FloatingPointArithmetic() {}

  public static void defineFunctions(FunctionTable table) {
    defineOperator(table, '+', "Addition.");
    defineOperator(table, '-', "Subtraction.");
    defineOperator(table, '*', "Multiplication.");
    defineOperator(table, '/', "Division.");
    defineUnary(table.define("-", "Negation."), Kernels.mapDouble(x -> -x));
    defineUnary(table.define("+", "Identity."), copyFirstArgument());
    defineUnary(table.define("abs, @", "Absolute value."), Kernels.mapDouble(Math::abs));
  }

  private static void defineUnary(FunctionTable.Definition definition, KernelFactory factory) {
    definition
        .add("real -> real", factory, DENSE, INFALLIBLE)
        .add("double -> double", factory, DENSE, INFALLIBLE);
  }

  private static void defineOperator(FunctionTable table, char operator, String description) {
    KernelFactory factory =
        _ ->
            (arguments, rowCount, result) ->
                applyOperator(
                    operator, getDoubles(arguments[0]), getDoubles(arguments[1]), rowCount, result);
    Trait[] traits = operator == '/' ? new Trait[0] : new Trait[] {DENSE};
    table
        .define(String.valueOf(operator), description)
        .add("real, real -> real", factory, traits)
        .add("double, double -> double", factory, traits);
  }

  private static void applyOperator(
      char operator, double[] left, double[] right, int rowCount, FlatVector result) {
    double[] output = resetDoubles(result, rowCount);
    switch (operator) {
      case '+' -> {
        for (int i = 0; i < rowCount; i++) {
          output[i] = left[i] + right[i];
        }
      }
      case '-' -> {
        for (int i = 0; i < rowCount; i++) {
          output[i] = left[i] - right[i];
        }
      }
      case '*' -> {
        for (int i = 0; i < rowCount; i++) {
          output[i] = left[i] * right[i];
        }
      }
      default -> {
        for (int i = 0; i < rowCount; i++) {
          output[i] = left[i] / right[i];
        }
      }
    }
    if (result.getType().kind() == TypeKind.REAL) {
      for (int i = 0; i < rowCount; i++) {
        output[i] = (float) output[i];
      }
    }
    boolean canUnderflow = operator == '*' || operator == '/';
    for (int i = 0; i < rowCount; i++) {
      if (!Double.isFinite(output[i]) || (canUnderflow && output[i] == 0)) {
        checkResult(operator, left[i], right[i], output[i]);
      }
    }
  }

  private static void checkResult(char operator, double left, double right, double result) {
    if (operator == '/' && right == 0 && !Double.isNaN(left)) {
      throw createDivisionByZero();
    }
    if (Double.isFinite(left) && Double.isFinite(right) && left != 0 && right != 0) {
      throw NumericErrors.createRangeError(result == 0 ? "underflow" : "overflow");
    }
  }
}
