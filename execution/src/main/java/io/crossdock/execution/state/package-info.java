/** The keyed state of views: log-structured merge trees of segments, with the views' rows. */
package io.crossdock.execution.state;
