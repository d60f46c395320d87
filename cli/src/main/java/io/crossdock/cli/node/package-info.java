/** The commands that run one master or worker in the foreground. */
package io.crossdock.cli.node;
