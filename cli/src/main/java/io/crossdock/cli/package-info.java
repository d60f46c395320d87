/** Commands, configuration and the local cluster launcher. */
package io.crossdock.cli;
