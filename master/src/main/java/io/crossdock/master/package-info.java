/** Sessions, statements, durable jobs, system tables; the master process. */
package io.crossdock.master;
