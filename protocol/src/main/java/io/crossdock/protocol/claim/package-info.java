/** The messages with which workers claim the input of a stage. */
package io.crossdock.protocol.claim;
