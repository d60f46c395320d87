/** Starts, inspects and stops the processes of a cluster on one machine. */
package io.crossdock.cli.cluster;
