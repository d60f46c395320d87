/** SQL text to statements and syntax trees, by PostgreSQL's lexical rules and precedence. */
package io.crossdock.sql.parser;
