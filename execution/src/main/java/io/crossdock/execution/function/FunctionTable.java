package io.crossdock.execution.function;

import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the declarations of functions. */
final class FunctionTable {
  /** Derives a result type that depends on precision or on a literal argument. */
  @FunctionalInterface
  interface ResultRule {
    DataType deriveType(List<DataType> types, List<Expression> arguments);
  }

  /** One signature of a function and its implementation. */
  record Overload(
      Signature signature, @Nullable ResultRule rule, KernelFactory factory, Set<Trait> traits) {}

  /** Overloads that share their names and description. */
  final class Definition {
    final String category = currentCategory;
    final List<String> names;
    final String description;
    final List<Overload> overloads = new ArrayList<>();

    private Definition(List<String> names, String description) {
      this.names = names;
      this.description = description;
    }

    Definition add(String signature, KernelFactory factory, Trait... traits) {
      return add(signature, null, factory, traits);
    }

    Definition add(
        String signature, @Nullable ResultRule rule, KernelFactory factory, Trait... traits) {
      Overload overload = new Overload(new Signature(signature), rule, factory, Set.of(traits));
      overloads.add(overload);
      for (String name : names) {
        overloadsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(overload);
      }
      return this;
    }

    /** Adds a NUMERIC overload whose result is rounded to a scale that depends on the operands. */
    Definition addInexact(
        String signature, DecimalKernel.FastPath fastPath, DecimalMath.Operation operation) {
      return add(
          signature, (_, _) -> DataType.NUMERIC, DecimalKernel.createFactory(fastPath, operation));
    }

    /** Adds an overload whose kernel calls {@code function} once per row. */
    Definition addRowFunction(String signature, Kernels.RowFunction function, Trait... traits) {
      return add(signature, Kernels.mapRows(function), traits);
    }
  }

  final List<Definition> definitions = new ArrayList<>();
  final Map<String, List<Overload>> overloadsByName = new HashMap<>();
  private String currentCategory = "";

  /** Sets the documentation heading of the following definitions. */
  void startCategory(String category) {
    currentCategory = category;
  }

  /**
   * Starts a definition. Of two overloads that match equally well, the earlier one is chosen.
   *
   * @param names the name and its aliases, separated by commas
   */
  Definition define(String names, String description) {
    Definition definition = new Definition(List.of(names.split(", ")), description);
    definitions.add(definition);
    return definition;
  }
}
