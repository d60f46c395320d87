/** The server side of the PostgreSQL protocol, version 3.0. */
package io.crossdock.frontend.postgres;
