/** The HTTP endpoints of a master. */
package io.crossdock.frontend.http;
