/** JSON functions and the SQL/JSON path language. */
package io.crossdock.execution.function.json;
