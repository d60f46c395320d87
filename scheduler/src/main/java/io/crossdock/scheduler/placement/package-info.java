/** Assigns shards to workers, logs that map and distributes it. See journal/placement-map.md. */
package io.crossdock.scheduler.placement;
