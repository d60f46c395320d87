/** The entry points that parse and plan SQL text. */
package io.crossdock.sql.api;
