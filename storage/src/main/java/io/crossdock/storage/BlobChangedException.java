package io.crossdock.storage;

import java.io.IOException;

/** An object no longer has the content version or the size with which it was listed. */
public final class BlobChangedException extends IOException {
  public BlobChangedException(String location) {
    super("%s was overwritten after the statement had listed it".formatted(location));
  }
}
