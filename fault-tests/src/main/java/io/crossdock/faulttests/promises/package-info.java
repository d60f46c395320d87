/**
 * A black-box check of the cluster's guarantees: a workload records a history of what clients send
 * and receive, and a checker compares that history with each guarantee.
 */
package io.crossdock.faulttests.promises;
