/** Measures where a cluster's time goes, from its system tables alone. */
package io.crossdock.bench.profile;
