/** Chooses the derived data that workers build, and the derived data that a job uses. */
package io.crossdock.scheduler.derived;
