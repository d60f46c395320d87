/** The configuration and services that the tasks of queries, batch jobs and streams share. */
package io.crossdock.worker.context;
