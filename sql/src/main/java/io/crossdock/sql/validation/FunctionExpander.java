package io.crossdock.sql.validation;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.sql.FunctionDefinition;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.parser.ExtensionMacros;
import io.crossdock.sql.parser.TextParser;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.SetReturningFunctions;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Replaces the calls of the functions of CREATE FUNCTION by their bodies. */
final class FunctionExpander {
  private static final int MAX_DEPTH = 16;
  private static final int MAX_NODE_COUNT = 10_000;

  /** A bound argument is converted once, but the planner visits it for each of its references. */
  private static final int MAX_VISITED_NODE_COUNT = 100_000;

  private final Function<QualifiedName, Optional<RelationResolver.ResolvedFunction>> functionFinder;

  FunctionExpander(
      Function<QualifiedName, Optional<RelationResolver.ResolvedFunction>> functionFinder) {
    this.functionFinder = functionFinder;
  }

  /** Returns the call of {@code construct} on resolved {@code operands}, or its expansion. */
  SqlNode createCall(Construct construct, List<SqlNode> operands) {
    return createCall(construct, operands, null, 0);
  }

  private SqlNode createCall(
      Construct construct, List<SqlNode> operands, @Nullable String schemaName, int depth) {
    if (construct instanceof Construct.Lambda) {
      validateLambdaBody(operands.getFirst());
    }
    QualifiedName name =
        switch (construct) {
          case Construct.QualifiedFunction function -> function.name();
          case Construct.Function function
              when FunctionRegistry.canBeUserFunction(function.name()) ->
              new QualifiedName(schemaName, function.name());
          default -> null;
        };
    RelationResolver.ResolvedFunction function =
        name == null ? null : functionFinder.apply(name).orElse(null);
    if (function == null && !(construct instanceof Construct.QualifiedFunction)) {
      if (depth > 0 && construct.equals(new Construct.Function("try"))) {
        // It would also catch the errors of the inlined arguments.
        throw QueryException.createUnsupported("try in the body of a function");
      }
      SqlNode expansion = name == null ? null : ExtensionMacros.expandCall(name.name(), operands);
      return expansion != null ? expansion : SyntaxNodes.createCall(construct, operands);
    } else if (function == null
        || function.definition().parameterTypes().size() != operands.size()) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s with %d arguments does not exist".formatted(name, operands.size()));
    } else if (operands.stream()
        .anyMatch(operand -> SyntaxNodes.containsConstruct(operand, Construct::isVolatile))) {
      throw QueryException.createUnsupported("a volatile argument of function " + name);
    } else if (depth == MAX_DEPTH) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "function %s is recursive or nested more than %d levels deep".formatted(name, MAX_DEPTH));
    }
    SqlNode expansion = expandBody(function, operands, depth + 1);
    int[] nodeCount = {0};
    if (SyntaxNodes.containsConstruct(expansion, _ -> ++nodeCount[0] > MAX_NODE_COUNT)) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "a call of %s expands to more than %d nodes".formatted(name, MAX_NODE_COUNT));
    }
    if (countVisitedNodes(expansion, Map.of()) > MAX_VISITED_NODE_COUNT) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "a call of %s expands to more than %d nodes with the repetitions of its aggregates and subqueries"
              .formatted(name, MAX_VISITED_NODE_COUNT));
    }
    return expansion;
  }

  /** These constructs are evaluated once per row or group, and so not for each element. */
  private static void validateLambdaBody(SqlNode node) {
    if (!(node instanceof ConstructCall call)) {
      return;
    }
    Construct construct = call.getConstruct();
    if (construct == Construct.Form.QUERY
        || construct.isVolatile()
        || construct instanceof Construct.WindowFunction
        || (construct instanceof Construct.Function(String name)
            && SetReturningFunctions.hasFunction(name))
        || (construct instanceof Construct.Aggregate
            && SyntaxNodes.containsConstruct(call, Construct.LambdaParameter.class::isInstance))) {
      throw QueryException.createUnsupported(
          "a subquery, an aggregate of a parameter, or a window, volatile or set-returning function in a lambda");
    }
    call.getOperandList().forEach(FunctionExpander::validateLambdaBody);
  }

  /** Keeps the lambdas of a function's body from binding the parameters in its arguments. */
  private static Construct setCallDepth(Construct construct, int depth) {
    return switch (construct) {
      case Construct.Lambda(Construct.LambdaId id, int parameterCount) ->
          new Construct.Lambda(new Construct.LambdaId(depth, id.lambdaDepth()), parameterCount);
      case Construct.LambdaParameter(Construct.LambdaId id, int index) ->
          new Construct.LambdaParameter(new Construct.LambdaId(depth, id.lambdaDepth()), index);
      default -> construct;
    };
  }

  /** An aggregate or subquery becomes one column. Counts at most one node above the limit. */
  private static int countVisitedNodes(SqlNode node, Map<Construct, Integer> countsByArgument) {
    if (!(node instanceof ConstructCall call) || requiresBinding(call.getConstruct())) {
      return 1;
    }
    List<SqlNode> operands = call.getOperandList();
    if (call.getConstruct() instanceof Construct.ArgumentBinding binding) {
      Map<Construct, Integer> bodyCounts = new HashMap<>(countsByArgument);
      bodyCounts.put(binding.reference(), countVisitedNodes(operands.getFirst(), countsByArgument));
      return countVisitedNodes(operands.getLast(), bodyCounts);
    }
    int nodeCount =
        call.getConstruct() instanceof Construct.BoundArgument argument
            ? countsByArgument.getOrDefault(argument, 1)
            : 1;
    for (SqlNode operand : operands) {
      nodeCount =
          Math.min(
              nodeCount + countVisitedNodes(operand, countsByArgument), MAX_VISITED_NODE_COUNT + 1);
    }
    return nodeCount;
  }

  private SqlNode expandBody(
      RelationResolver.ResolvedFunction function, List<SqlNode> operands, int depth) {
    FunctionDefinition definition = function.definition();
    List<SqlNode> arguments =
        IntStream.range(0, operands.size())
            .mapToObj(index ->
                TextParser.parseMacro(
                    "$1::" + definition.parameterTypes().get(index), _ -> operands.get(index)))
            .toList();
    String text = "(%s)::%s".formatted(definition.body(), definition.resultType());
    for (int number = 1; definition.isStrict() && number <= arguments.size(); number++) {
      text = "CASE WHEN num_nulls($%d) = 0 THEN %s END".formatted(number, text);
    }
    Map<String, SqlNode> argumentsByName = new HashMap<>();
    List<Integer> boundIndexes = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      SqlNode argument = arguments.get(index);
      if (SyntaxNodes.containsConstruct(argument, FunctionExpander::requiresBinding)) {
        boundIndexes.add(index);
        argument = SyntaxNodes.createCall(new Construct.BoundArgument(depth, index));
      }
      argumentsByName.put(definition.parameterNames().get(index), argument);
      argumentsByName.put("$" + (index + 1), argument);
    }
    SqlNode expansion =
        substituteArguments(
            TextParser.parseMacro(text, number -> SyntaxNodes.createIdentifier("$" + number)),
            argumentsByName,
            function.schemaName(),
            depth);
    for (int index : boundIndexes) {
      expansion =
          SyntaxNodes.createCall(
              new Construct.ArgumentBinding(new Construct.BoundArgument(depth, index)),
              arguments.get(index),
              expansion);
    }
    return expansion;
  }

  /**
   * Each copy of a subquery could have another result. An aggregate changes the query's row count,
   * also if the body does not use it.
   */
  private static boolean requiresBinding(Construct construct) {
    return construct == Construct.Form.QUERY || construct instanceof Construct.Aggregate;
  }

  private SqlNode substituteArguments(
      SqlNode node, Map<String, SqlNode> argumentsByName, String schemaName, int depth) {
    if (node instanceof ConstructCall call) {
      return createCall(
          setCallDepth(call.getConstruct(), depth),
          call.getOperandList().stream()
              .map(operand -> substituteArguments(operand, argumentsByName, schemaName, depth))
              .toList(),
          schemaName,
          depth);
    }
    String name = String.join(".", ((SqlIdentifier) node).names);
    return Optional.ofNullable(argumentsByName.get(name))
        .orElseThrow(() ->
            new QueryException(
                SqlState.UNDEFINED_COLUMN, "the function has no parameter \"%s\"".formatted(name)));
  }
}
