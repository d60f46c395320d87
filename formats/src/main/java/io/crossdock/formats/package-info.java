/** CSV, COPY text and JSON files: layout detection, type inference, reading and formatting. */
package io.crossdock.formats;
