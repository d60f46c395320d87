/** Task lifecycle and the worker process. */
package io.crossdock.worker;
