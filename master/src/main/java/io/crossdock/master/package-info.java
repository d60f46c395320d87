/** Replicated metadata, membership, admission and coordinators. */
package io.crossdock.master;
