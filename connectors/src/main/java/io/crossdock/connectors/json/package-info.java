/** Decodes JSON records into vectors. */
package io.crossdock.connectors.json;
