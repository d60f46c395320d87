/** PostgreSQL's text output and input forms of values, and the calendar that they use. */
package io.crossdock.vector.text;
