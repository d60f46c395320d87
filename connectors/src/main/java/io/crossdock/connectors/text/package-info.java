/** The scan of CSV, COPY text and JSON files. */
package io.crossdock.connectors.text;
