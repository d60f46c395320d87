/** The files of checkpoints that the masters hold until they are in the blob store. */
package io.crossdock.metastore.staging;
