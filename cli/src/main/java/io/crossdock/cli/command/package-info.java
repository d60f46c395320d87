/** The exception and the option converter that commands share. */
package io.crossdock.cli.command;
