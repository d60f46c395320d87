/** End-to-end and fault tests that use the cluster as clients do. */
package io.crossdock.faulttests;
