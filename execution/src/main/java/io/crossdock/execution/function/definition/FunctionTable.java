package io.crossdock.execution.function.definition;

import io.crossdock.execution.function.kernel.InfiniteDates;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.execution.function.numeric.DecimalKernel;
import io.crossdock.execution.function.numeric.DecimalMath;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Collects the declarations of functions. */
public final class FunctionTable {
  /** Matches the signatures that name a date or timestamp parameter, unlike polymorphic ones. */
  private static final Pattern DATE_PARAMETER = Pattern.compile("(date|timestamp).*->");

  /** Derives a result type that depends on precision or on a literal argument. */
  @FunctionalInterface
  public interface ResultRule {
    DataType deriveType(List<DataType> types, List<Expression> arguments);
  }

  /** One signature of a function and its implementation. */
  public record Overload(
      Signature signature, @Nullable ResultRule rule, KernelFactory factory, Set<Trait> traits) {}

  /** Overloads that share their names and description. */
  public final class Definition {
    public final String category = currentCategory;
    public final List<String> names;
    public final String description;
    public final List<Overload> overloads = new ArrayList<>();

    private Definition(List<String> names, String description) {
      this.names = names;
      this.description = description;
    }

    public Definition add(String signature, KernelFactory factory, Trait... traits) {
      return add(signature, null, factory, traits);
    }

    public Definition add(
        String signature, @Nullable ResultRule rule, KernelFactory factory, Trait... traits) {
      KernelFactory checkedFactory =
          DATE_PARAMETER.matcher(signature).find() && !Set.of(traits).contains(Trait.INFALLIBLE)
              ? InfiniteDates.adaptFunction(names.getFirst(), factory)
              : factory;
      Overload overload =
          new Overload(new Signature(signature), rule, checkedFactory, Set.of(traits));
      overloads.add(overload);
      for (String name : names) {
        overloadsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(overload);
      }
      return this;
    }

    /** Adds a NUMERIC overload whose result is rounded to a scale that depends on the operands. */
    public Definition addInexact(
        String signature, DecimalKernel.FastPath fastPath, DecimalMath.Operation operation) {
      return add(
          signature, (_, _) -> DataType.NUMERIC, DecimalKernel.createFactory(fastPath, operation));
    }

    /** Adds an overload whose kernel calls {@code function} once per row. */
    public Definition addRowFunction(
        String signature, Kernels.RowFunction function, Trait... traits) {
      return add(signature, Kernels.mapRows(function), traits);
    }
  }

  public final List<Definition> definitions = new ArrayList<>();
  public final Map<String, List<Overload>> overloadsByName = new HashMap<>();
  private String currentCategory = "";

  /** Sets the documentation heading of the following definitions. */
  public void startCategory(String category) {
    currentCategory = category;
  }

  /**
   * Starts a definition. Of two overloads that match equally well, the earlier one is chosen.
   *
   * @param names the name and its aliases, separated by commas
   */
  public Definition define(String names, String description) {
    Definition definition = new Definition(List.of(names.split(", ")), description);
    definitions.add(definition);
    return definition;
  }
}
