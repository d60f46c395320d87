/** Builds, stores and serves the sorted copies and key indexes of table files. */
package io.crossdock.worker.derived;
