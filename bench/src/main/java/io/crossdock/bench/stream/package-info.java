/** Produces the event stream, observes the views and checks them against a replay of the events. */
package io.crossdock.bench.stream;
