package io.crossdock.execution.function.arithmetic;

import static io.crossdock.execution.function.kernel.Kernels.checkIntegerRange;
import static io.crossdock.execution.function.kernel.Kernels.copyFirstArgument;
import static io.crossdock.execution.function.kernel.Kernels.createDivisionByZero;
import static io.crossdock.execution.function.kernel.Kernels.getInts;
import static io.crossdock.execution.function.kernel.Kernels.getLongs;
import static io.crossdock.execution.function.kernel.Kernels.mapToInteger;
import static io.crossdock.execution.function.kernel.Kernels.resetInts;
import static io.crossdock.execution.function.kernel.Kernels.resetLongs;
import static io.crossdock.execution.function.kernel.Trait.DENSE;
import static io.crossdock.execution.function.kernel.Trait.INFALLIBLE;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import java.util.List;

/** Checked integer operators. The loops accumulate overflow bits and test them once per batch. */
public final class IntegerArithmetic {
  private static final List<String> TYPES = List.of("smallint", "integer", "bigint");

  private IntegerArithmetic() {}

  public static void defineFunctions(FunctionTable table) {
    addOverloads(table.define("+", "Addition."), "T, T -> T", _ -> IntegerArithmetic::add, DENSE);
    addOverloads(
        table.define("-", "Subtraction."), "T, T -> T", _ -> IntegerArithmetic::subtract, DENSE);
    addOverloads(
        table.define("*", "Multiplication."), "T, T -> T", _ -> IntegerArithmetic::multiply, DENSE);
    addOverloads(
        table.define("/", "Division that truncates toward zero."),
        "T, T -> T",
        _ -> (arguments, rowCount, result) -> divide(arguments, rowCount, result, false));
    addOverloads(
        table.define("%, mod", "Remainder, with the sign of the dividend."),
        "T, T -> T",
        _ -> (arguments, rowCount, result) -> divide(arguments, rowCount, result, true));
    addOverloads(
        table.define("-", "Negation."),
        "T -> T",
        mapToInteger(row -> negate(row.getLong(0))),
        DENSE);
    addOverloads(table.define("+", "Identity."), "T -> T", copyFirstArgument(), INFALLIBLE);
    addOverloads(
        table.define("abs, @", "Absolute value."),
        "T -> T",
        _ -> IntegerArithmetic::computeMagnitudes,
        DENSE);
    addOverloads(
        table.define("&", "Bitwise AND."),
        "T, T -> T",
        mapToInteger(row -> row.getLong(0) & row.getLong(1)),
        INFALLIBLE);
    addOverloads(
        table.define("|", "Bitwise OR."),
        "T, T -> T",
        mapToInteger(row -> row.getLong(0) | row.getLong(1)),
        INFALLIBLE);
    addOverloads(
        table.define("#", "Bitwise XOR."),
        "T, T -> T",
        mapToInteger(row -> row.getLong(0) ^ row.getLong(1)),
        INFALLIBLE);
    addOverloads(
        table.define("~", "Bitwise NOT."),
        "T -> T",
        mapToInteger(row -> ~row.getLong(0)),
        INFALLIBLE);
    table
        .define("<<", "Left shift.")
        .add(
            "smallint, integer -> smallint",
            mapToInteger(row -> (short) ((int) row.getLong(0) << (int) row.getLong(1))))
        .add(
            "integer, integer -> integer",
            mapToInteger(row -> shiftIntLeft((int) row.getLong(0), (int) row.getLong(1))))
        .add("bigint, integer -> bigint", mapToInteger(row -> row.getLong(0) << row.getLong(1)));
    addOverloads(
        table.define(">>", "Arithmetic right shift."),
        "T, integer -> T",
        mapToInteger(row ->
            row.getLong(0)
                >> (row.getLong(1) & (row.getVector(0) instanceof IntVector ? 31 : 63))));
    addOverloads(
        table.define("gcd", "Greatest common divisor."),
        "T, T -> T",
        mapToInteger(row -> computeGcd(row.getLong(0), row.getLong(1))));
    addOverloads(
        table.define("lcm", "Least common multiple."),
        "T, T -> T",
        mapToInteger(row -> computeLcm(row.getLong(0), row.getLong(1))));
  }

  private static void addOverloads(
      FunctionTable.Definition definition,
      String signature,
      KernelFactory factory,
      Trait... traits) {
    TYPES.forEach(type -> definition.add(signature.replace("T", type), factory, traits));
  }

  private static void add(FlatVector[] arguments, int rowCount, FlatVector result) {
    if (result instanceof IntVector) {
      int[] left = getInts(arguments[0]);
      int[] right = getInts(arguments[1]);
      int[] output = resetInts(result, rowCount);
      int overflow = 0;
      for (int i = 0; i < rowCount; i++) {
        int sum = left[i] + right[i];
        overflow |= (left[i] ^ sum) & (right[i] ^ sum);
        output[i] = sum;
      }
      checkIntegerRange(overflow < 0, result);
    } else {
      long[] left = getLongs(arguments[0]);
      long[] right = getLongs(arguments[1]);
      long[] output = resetLongs(result, rowCount);
      long overflow = 0;
      for (int i = 0; i < rowCount; i++) {
        long sum = left[i] + right[i];
        overflow |= (left[i] ^ sum) & (right[i] ^ sum);
        output[i] = sum;
      }
      checkIntegerRange(overflow < 0, result);
    }
  }

  private static void subtract(FlatVector[] arguments, int rowCount, FlatVector result) {
    if (result instanceof IntVector) {
      int[] left = getInts(arguments[0]);
      int[] right = getInts(arguments[1]);
      int[] output = resetInts(result, rowCount);
      int overflow = 0;
      for (int i = 0; i < rowCount; i++) {
        int difference = left[i] - right[i];
        overflow |= (left[i] ^ right[i]) & (left[i] ^ difference);
        output[i] = difference;
      }
      checkIntegerRange(overflow < 0, result);
    } else {
      long[] left = getLongs(arguments[0]);
      long[] right = getLongs(arguments[1]);
      long[] output = resetLongs(result, rowCount);
      long overflow = 0;
      for (int i = 0; i < rowCount; i++) {
        long difference = left[i] - right[i];
        overflow |= (left[i] ^ right[i]) & (left[i] ^ difference);
        output[i] = difference;
      }
      checkIntegerRange(overflow < 0, result);
    }
  }

  private static void multiply(FlatVector[] arguments, int rowCount, FlatVector result) {
    long overflow = 0;
    if (result instanceof IntVector) {
      int[] left = getInts(arguments[0]);
      int[] right = getInts(arguments[1]);
      int[] output = resetInts(result, rowCount);
      for (int i = 0; i < rowCount; i++) {
        long product = (long) left[i] * right[i];
        overflow |= product ^ (int) product;
        output[i] = (int) product;
      }
    } else {
      long[] left = getLongs(arguments[0]);
      long[] right = getLongs(arguments[1]);
      long[] output = resetLongs(result, rowCount);
      long biasedOperands = 0;
      for (int i = 0; i < rowCount; i++) {
        biasedOperands |= (left[i] + (1L << 31)) | (right[i] + (1L << 31));
        output[i] = left[i] * right[i];
      }
      // Products of 32-bit operands cannot overflow, so the exact test is rarely needed.
      for (int i = 0; biasedOperands >>> 32 != 0 && i < rowCount; i++) {
        overflow |= Math.multiplyHigh(left[i], right[i]) ^ (output[i] >> 63);
      }
    }
    checkIntegerRange(overflow != 0, result);
  }

  private static void divide(
      FlatVector[] arguments, int rowCount, FlatVector result, boolean isRemainder) {
    if (result instanceof LongVector) {
      long[] left = getLongs(arguments[0]);
      long[] right = getLongs(arguments[1]);
      long[] output = resetLongs(result, rowCount);
      for (int i = 0; i < rowCount; i++) {
        long divisor = checkDivisor(right[i]);
        output[i] =
            isRemainder ? left[i] % divisor : divisor == -1 ? negate(left[i]) : left[i] / divisor;
      }
      return;
    }
    int[] left = getInts(arguments[0]);
    int[] right = getInts(arguments[1]);
    int[] output = resetInts(result, rowCount);
    int zeroSign = 0;
    int overflowSign = 0;
    for (int i = 0; i < rowCount; i++) {
      int overflowBits = (left[i] ^ Integer.MIN_VALUE) | ~right[i];
      zeroSign |= ~(right[i] | -right[i]);
      overflowSign |= ~(overflowBits | -overflowBits);
    }
    if (zeroSign < 0) {
      throw createDivisionByZero();
    }
    // A quotient of 32-bit operands cannot round to the next integer, and this loop vectorizes.
    for (int i = 0; i < rowCount; i++) {
      output[i] = (int) ((double) left[i] / right[i]);
    }
    for (int i = 0; isRemainder && i < rowCount; i++) {
      output[i] = right[i] == -1 ? 0 : left[i] - output[i] * right[i];
    }
    checkIntegerRange(overflowSign < 0 && !isRemainder, result);
  }

  private static void computeMagnitudes(FlatVector[] arguments, int rowCount, FlatVector result) {
    long signBits = 0;
    if (result instanceof IntVector) {
      int[] input = getInts(arguments[0]);
      int[] output = resetInts(result, rowCount);
      for (int i = 0; i < rowCount; i++) {
        output[i] = Math.abs(input[i]);
        signBits |= output[i];
      }
    } else {
      long[] input = getLongs(arguments[0]);
      long[] output = resetLongs(result, rowCount);
      for (int i = 0; i < rowCount; i++) {
        output[i] = Math.abs(input[i]);
        signBits |= output[i];
      }
    }
    checkIntegerRange(signBits < 0, result);
  }

  private static long checkDivisor(long divisor) {
    if (divisor == 0) {
      throw createDivisionByZero();
    }
    return divisor;
  }

  private static long negate(long value) {
    if (value == Long.MIN_VALUE) {
      throw Decimals.createOverflow(DataType.BIGINT);
    }
    return -value;
  }

  private static long getMagnitude(long value) {
    return value < 0 ? negate(value) : value;
  }

  private static int shiftIntLeft(int value, int distance) {
    return value << distance;
  }

  private static long computeGcd(long left, long right) {
    return right == 0 ? getMagnitude(left) : computeGcd(right, left % right);
  }

  private static long computeLcm(long left, long right) {
    if (left == 0 || right == 0) {
      return 0;
    }
    long factor = left / computeGcd(left, right);
    if (!Decimals.fitsLong(Math.multiplyHigh(factor, right), factor * right)) {
      throw Decimals.createOverflow(DataType.BIGINT);
    }
    return getMagnitude(factor * right);
  }
}
