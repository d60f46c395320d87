/** Control of the cluster under test, through the public commands and signals only. */
package io.crossdock.bench.cluster;
