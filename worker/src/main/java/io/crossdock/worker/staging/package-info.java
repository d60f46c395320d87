/** The files of checkpoints that two workers hold until they are in the blob store. */
package io.crossdock.worker.staging;
