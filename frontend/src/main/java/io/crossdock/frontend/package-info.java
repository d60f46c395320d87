/** PostgreSQL protocol and HTTP API. */
package io.crossdock.frontend;
