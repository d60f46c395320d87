/** The input of a scan, its division into shards, and the workers that hold them. */
package io.crossdock.plan.scan;
