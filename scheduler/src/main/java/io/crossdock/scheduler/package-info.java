/** Membership, admission, stages and tasks. */
package io.crossdock.scheduler;
