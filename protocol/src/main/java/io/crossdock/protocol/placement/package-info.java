/** The messages that distribute the placement map. */
package io.crossdock.protocol.placement;
