/** Tests on clusters of processes, with faults and overload. */
package io.crossdock.faulttests;
