package io.crossdock.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import io.crossdock.sql.ForeignName;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.Credential;
import io.crossdock.sql.Statement.GrantTarget;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.vector.QueryException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses roles, grants and secrets. An error near a credential quotes no token. */
final class AccessParser {
  /** Attributes that describe every role. */
  private static final Set<String> DEFAULT_ATTRIBUTES =
      Set.of("inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls", "encrypted");

  private static final Set<String> UNSUPPORTED_ATTRIBUTES =
      Set.of(
          "noinherit",
          "createdb",
          "createrole",
          "replication",
          "bypassrls",
          "valid",
          "admin",
          "role",
          "rename");

  private final QueryGrammar cursor;

  AccessParser(QueryGrammar cursor) {
    this.cursor = cursor;
  }

  /** Parses the attributes that follow a role's name. */
  Statement parseRole(String name, boolean isCreate, @Nullable Boolean loginDefault)
      throws ParseException {
    if (!isCreate && (cursor.isAt("set") || cursor.isAt("reset"))) {
      if (new StatementParser(cursor).parseStatement() instanceof Statement.SetVariable variable
          && !variable.isLocal()) {
        return new Statement.SetRoleVariable(name, variable);
      }
      throw TokenCursor.createSyntaxError("expected ALTER ROLE name SET parameter = value");
    }
    if (!isCreate && cursor.acceptTokens("resource", "group")) {
      return new Statement.AssignResourceGroup(
          name, cursor.acceptTokens("none") ? null : cursor.parseLabel());
    }
    Integer connectionLimit = null;
    Boolean isSuperuser = null;
    Boolean canLogin = loginDefault;
    Credential password = null;
    List<String> groupNames = List.of();
    cursor.acceptTokens("with");
    while (!cursor.isAtEnd()) {
      if (isCreate && cursor.acceptTokens("in", "role")) {
        groupNames = cursor.parseList(cursor::parseIdentifier);
        continue;
      }
      String keyword = cursor.readToken().getKeyword();
      switch (keyword) {
        case "superuser", "nosuperuser" -> isSuperuser = keyword.equals("superuser");
        case "login", "nologin" -> canLogin = keyword.equals("login");
        case "connection" -> connectionLimit = parseConnectionLimit();
        case "password" ->
            password =
                cursor.acceptTokens("null") ? new Credential("") : parseCredential("PASSWORD");
        default -> {
          if (UNSUPPORTED_ATTRIBUTES.contains(keyword)) {
            throw QueryException.createUnsupported("the role option " + Ascii.toUpperCase(keyword));
          } else if (!DEFAULT_ATTRIBUTES.contains(keyword)) {
            throw TokenCursor.createSyntaxError(
                "invalid role option; expected [NO]SUPERUSER, [NO]LOGIN, PASSWORD 'text' or IN ROLE");
          }
        }
      }
    }
    return new Statement.DefineRole(
        name, isCreate, isSuperuser, canLogin, password, groupNames, connectionLimit);
  }

  private int parseConnectionLimit() throws ParseException {
    cursor.expectTokens("limit");
    Integer limit = Ints.tryParse(new StatementParser(cursor).parseValue());
    if (limit == null || limit < -1) {
      throw TokenCursor.createSyntaxError("CONNECTION LIMIT must be an integer of at least -1");
    }
    return limit;
  }

  /** A string in this position is probably the secret's value. */
  String parseSecretName() throws ParseException {
    if (cursor.peekToken().category == SqlToken.Category.STRING) {
      throw TokenCursor.createSyntaxError("expected a name instead of a string after SECRET");
    }
    return cursor.parseIdentifier();
  }

  Credential parseSecretValue() throws ParseException {
    Credential value = cursor.acceptTokens("as") ? parseCredential("AS") : null;
    if (value == null || !cursor.isAtEnd()) {
      throw TokenCursor.createSyntaxError("expected SECRET name AS 'text'");
    }
    return value;
  }

  private Credential parseCredential(String precedingKeyword) throws ParseException {
    if (cursor.peekToken().category != SqlToken.Category.STRING) {
      throw TokenCursor.createSyntaxError(
          "expected a string in single quotes after " + precedingKeyword);
    }
    return new Credential(cursor.parseString());
  }

  /** Parses GRANT or REVOKE, from its first word. */
  Statement parseGrant() throws ParseException {
    boolean isRevoke = cursor.readToken().matches("revoke");
    cursor.refuseTokens("grant", "option");
    cursor.refuseTokens("admin", "option");
    List<String> words = cursor.parseList(cursor::parseLabel);
    cursor.acceptTokens("privileges");
    if (cursor.isAt("(")) {
      throw QueryException.createUnsupported("column privileges");
    } else if (!cursor.acceptTokens("on")) {
      return new Statement.GrantRoles(isRevoke, words, parseGrantees(isRevoke));
    }
    // A table can be called "catalog".
    if (cursor.isAt("catalog") && cursor.peekToken().getNext().isIdentifier()) {
      cursor.readToken();
      return createForeignGrant(
          isRevoke, words, cursor.parseList(cursor::parseIdentifier), List.of());
    }
    GrantTarget target = parseTarget();
    if (target == GrantTarget.TABLE && cursor.isAtForeignName()) {
      return createForeignGrant(
          isRevoke, words, List.of(), cursor.parseList(cursor::parseForeignName));
    }
    List<QualifiedName> names =
        cursor.parseList(() ->
            target == GrantTarget.TABLE
                ? cursor.parseQualifiedName()
                : new QualifiedName(null, cursor.parseIdentifier()));
    return new Statement.GrantPrivileges(
        isRevoke, convertPrivileges(words, target), target, names, parseGrantees(isRevoke));
  }

  private Statement createForeignGrant(
      boolean isRevoke, List<String> words, List<String> catalogNames, List<ForeignName> tables)
      throws ParseException {
    Set<Privilege> privileges = convertPrivileges(words, GrantTarget.TABLE);
    // A privilege must not start to apply when its statement becomes available.
    if (privileges.retainAll(EnumSet.of(Privilege.SELECT, Privilege.INSERT))
        && !words.contains("all")) {
      throw QueryException.createUnsupported(
          "privileges other than SELECT and INSERT in another catalog");
    }
    return new Statement.GrantForeign(
        isRevoke, privileges, catalogNames, tables, parseGrantees(isRevoke));
  }

  /** Parses what follows ALTER DEFAULT PRIVILEGES. */
  Statement parseDefaultPrivileges() throws ParseException {
    String ownerName =
        cursor.acceptTokens("for", "role") || cursor.acceptTokens("for", "user")
            ? cursor.parseIdentifier()
            : null;
    String schemaName = cursor.acceptTokens("in", "schema") ? cursor.parseIdentifier() : null;
    if (cursor.isAt(",")) {
      throw QueryException.createUnsupported(
          "default privileges of several roles or schemas in one statement");
    }
    boolean isRevoke = cursor.acceptTokens("revoke");
    if (!isRevoke) {
      cursor.expectTokens("grant");
    }
    List<String> words = cursor.parseList(cursor::parseLabel);
    cursor.acceptTokens("privileges");
    cursor.expectTokens("on");
    if (!cursor.acceptTokens("tables")) {
      throw QueryException.createUnsupported("default privileges on objects other than TABLES");
    }
    return new Statement.AlterDefaultPrivileges(
        ownerName,
        schemaName,
        isRevoke,
        convertPrivileges(words, GrantTarget.TABLE),
        parseGrantees(isRevoke));
  }

  private GrantTarget parseTarget() {
    if (cursor.acceptTokens("schema")) {
      return GrantTarget.SCHEMA;
    } else if (cursor.acceptTokens("all", "tables", "in", "schema")) {
      return GrantTarget.ALL_TABLES_IN_SCHEMA;
    } else if (cursor.acceptTokens("database")) {
      return GrantTarget.DATABASE;
    }
    for (String keyword : List.of("all", "sequence", "function")) {
      if (cursor.isAt(keyword)) {
        throw QueryException.createUnsupported(
            "privileges on objects other than relations, schemas and the database");
      }
    }
    cursor.acceptTokens("table");
    return GrantTarget.TABLE;
  }

  private static Set<Privilege> convertPrivileges(List<String> words, GrantTarget target) {
    Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
    for (String word : words) {
      List<Privilege> matches =
          listPrivileges(target).stream()
              .filter(privilege ->
                  word.equals("all")
                      || Ascii.equalsIgnoreCase(
                          privilege.name(), word.equals("temp") ? "temporary" : word))
              .toList();
      if (matches.isEmpty()) {
        throw QueryException.createUnsupported(
            "the privilege %s on a %s"
                .formatted(
                    Ascii.toUpperCase(word),
                    switch (target) {
                      case DATABASE -> "database";
                      case SCHEMA -> "schema";
                      case TABLE, ALL_TABLES_IN_SCHEMA -> "relation";
                    }));
      }
      privileges.addAll(matches);
    }
    return privileges;
  }

  private static Set<Privilege> listPrivileges(GrantTarget target) {
    return switch (target) {
      case DATABASE -> EnumSet.of(Privilege.TEMPORARY);
      case SCHEMA -> EnumSet.of(Privilege.USAGE, Privilege.CREATE);
      case TABLE, ALL_TABLES_IN_SCHEMA -> EnumSet.range(Privilege.SELECT, Privilege.TRUNCATE);
    };
  }

  private List<String> parseGrantees(boolean isRevoke) throws ParseException {
    cursor.expectTokens(isRevoke ? "from" : "to");
    List<String> names = cursor.parseList(cursor::parseIdentifier);
    cursor.refuseTokens("with", "grant", "option");
    cursor.refuseTokens("with", "admin", "option");
    // No grant depends on another, so CASCADE and RESTRICT have the same effect.
    if (isRevoke && !cursor.acceptTokens("cascade")) {
      cursor.acceptTokens("restrict");
    }
    return names;
  }
}
