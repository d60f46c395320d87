/** Versioned messages between masters and workers. */
package io.crossdock.protocol;
