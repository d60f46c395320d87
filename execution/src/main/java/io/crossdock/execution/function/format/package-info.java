/** Formatting and parsing by template, as in {@code to_char} and {@code to_date}. */
package io.crossdock.execution.function.format;
