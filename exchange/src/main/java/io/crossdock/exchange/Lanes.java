package io.crossdock.exchange;

import io.crossdock.rpc.Lane;
import io.crossdock.storage.IoClass;

/** Maps the classes of disk traffic to those of network traffic. */
public final class Lanes {
  private Lanes() {}

  public static Lane getLane(IoClass ioClass) {
    return switch (ioClass) {
      case CHECKPOINT -> Lane.SHORT_QUERY;
      case QUERY -> Lane.QUERY;
      case BATCH -> Lane.BATCH;
      case REPLICATION -> Lane.BULK;
    };
  }
}
