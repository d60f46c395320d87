/** Immutable plan and expression records. */
package io.crossdock.plan;
