/** The engines of {@code bench sql}, which run the same statements in turn, and their times. */
package io.crossdock.bench.serial;
