package io.crossdock.storage;

import java.io.IOException;

/** An object no longer has the content version with which its reader was opened. */
public final class BlobChangedException extends IOException {
  BlobChangedException(String location) {
    super("%s was overwritten after the statement had listed it".formatted(location));
  }
}
