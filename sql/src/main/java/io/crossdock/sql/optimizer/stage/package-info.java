/** Divides a plan into stages, and chooses their partitioning and shared outputs. */
package io.crossdock.sql.optimizer.stage;
