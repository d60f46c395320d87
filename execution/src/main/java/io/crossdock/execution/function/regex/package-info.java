/** Regular expressions: their parser, matchers and SQL functions. */
package io.crossdock.execution.function.regex;
