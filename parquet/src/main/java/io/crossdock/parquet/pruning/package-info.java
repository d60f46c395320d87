/** Evaluation of filters against the statistics of files, row groups and pages. */
package io.crossdock.parquet.pruning;
