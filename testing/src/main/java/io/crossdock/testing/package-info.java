/** The cluster fixture, port allocation and assertions that the test modules share. */
package io.crossdock.testing;
