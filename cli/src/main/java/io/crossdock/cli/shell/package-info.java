/** The {@code sql} command: a client of the PostgreSQL protocol for scripts and terminals. */
package io.crossdock.cli.shell;
