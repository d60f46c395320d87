package io.crossdock.master.statement.ddl;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.StoredFunction;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.sql.FunctionDefinition;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/** Stages CREATE FUNCTION and DROP FUNCTION. */
public final class FunctionStatements {
  private static final int MAX_BODY_LENGTH = 100_000;

  private FunctionStatements() {}

  public static void createFunction(Statement.CreateFunction create, StatementScope scope) {
    String schemaName = scope.resolveCreationSchema(create.name());
    String name = create.name().name();
    Relations.checkSchemaExists(scope.transaction(), schemaName);
    if (TemporarySchema.isTemporaryName(schemaName)) {
      throw QueryException.createUnsupported("a temporary function");
    } else if (create.definition().body().length() > MAX_BODY_LENGTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the body of a function can have at most %d characters".formatted(MAX_BODY_LENGTH));
    }
    Optional<StoredFunction> existing = scope.findFunction(new QualifiedName(schemaName, name));
    if (existing.isPresent() ? !create.orReplace() : isBuiltIn(name, scope)) {
      throw new QueryException(
          SqlState.DUPLICATE_FUNCTION, "function \"%s\" already exists".formatted(name));
    }
    existing.ifPresent(function -> {
      checkReplaceable(function, scope);
      if (!formatSignature(function.definition()).equals(formatSignature(create.definition()))) {
        throw QueryException.createUnsupported(
            "overloading function \"%s\" or changing its types; drop it first".formatted(name));
      }
    });
    StoredFunction created =
        new StoredFunction(
            existing.map(StoredFunction::id).orElseGet(() -> UUID.randomUUID().toString()),
            schemaName,
            name,
            existing.map(StoredFunction::ownerName).orElse(scope.userName()),
            create.definition());
    DependencyChecks.checkFunctionReplaceable(
        scope.getAccessControl(), scope.transaction(), created);
    scope
        .transaction()
        .put(StoredFunction.KEYSPACE, StoredFunction.buildKey(schemaName, name), created);
    planCall(schemaName, name, create.definition().parameterTypes().size(), scope);
  }

  /** The owner's views call the function by its name, with the owner's privileges. */
  private static void checkReplaceable(StoredFunction function, StatementScope scope) {
    scope.getAccessControl().checkOwner(function.ownerName(), "function", function.name());
    scope.getAccessControl().checkAssumable(function.ownerName());
  }

  /**
   * The parser and the planner implement some functions themselves, each with at most two
   * arguments.
   */
  private static boolean isBuiltIn(String name, StatementScope scope) {
    return FunctionRegistry.hasFunction(name)
        || IntStream.rangeClosed(0, 2)
            .anyMatch(argumentCount -> {
              try {
                planCall(
                    "pg_catalog",
                    name,
                    argumentCount,
                    scope.withSetting("search_path", "pg_catalog"));
                return true;
              } catch (QueryException e) {
                return e.getSqlState() != SqlState.UNDEFINED_FUNCTION;
              }
            });
  }

  private static void planCall(
      String schemaName, String name, int argumentCount, StatementScope scope) {
    PlannedQuery.planQuery(
        new ParsedQuery(
            "SELECT %s.%s(%s)"
                .formatted(
                    QualifiedName.quoteIdentifier(schemaName),
                    QualifiedName.quoteIdentifier(name),
                    String.join(", ", Collections.nCopies(argumentCount, "NULL")))),
        List.of(),
        scope);
  }

  public static void dropFunction(Statement.DropFunction drop, StatementScope scope) {
    scope
        .findFunction(drop.name())
        .ifPresentOrElse(
            function -> {
              checkReplaceable(function, scope);
              scope
                  .transaction()
                  .remove(
                      StoredFunction.KEYSPACE,
                      StoredFunction.buildKey(function.schemaName(), function.name()));
            },
            () ->
                CatalogStatements.reportProblem(
                    drop.ifExists(),
                    SqlState.UNDEFINED_FUNCTION,
                    "function \"%s\" does not exist".formatted(drop.name()),
                    scope));
  }

  static void dropFunctionsOfSchema(
      String schemaName, boolean isCascade, MetadataTransaction transaction) {
    transaction
        .list(StoredFunction.KEYSPACE)
        .forEach((key, function) -> {
          if (function.schemaName().equals(schemaName)) {
            if (!isCascade) {
              throw new QueryException(
                  SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                  "cannot drop schema \"%s\" because it contains function \"%s\"; use CASCADE"
                      .formatted(schemaName, function.name()));
            }
            transaction.remove(StoredFunction.KEYSPACE, key);
          }
        });
  }

  /** 5caccb41 stored each character type as text, and a replacement restores the declared one. */
  private static String formatSignature(FunctionDefinition definition) {
    FunctionDefinition erased = definition.eraseCharacterTypes();
    return erased.parameterTypes() + erased.resultType();
  }
}
