package io.crossdock.metastore.stream;

import io.crossdock.metadata.Keyspace;

/**
 * An output must erase its replaced rows again, once it has received the changes that its tables
 * and views had at the request. Each request starts a new epoch of the output's job.
 */
public record ErasureRequest() {
  /** By output id, from cluster version 5. */
  public static final Keyspace<ErasureRequest> KEYSPACE =
      new Keyspace<>("stream_erasure_requests", ErasureRequest.class);
}
