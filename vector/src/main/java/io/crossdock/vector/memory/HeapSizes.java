package io.crossdock.vector.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** The heap space of arrays and of caches that count their entries. */
public final class HeapSizes {
  private static final int ARRAY_HEADER_BYTES = 16;

  /** Zero with another collector. */
  private static final long REGION_BYTES =
      Long.parseLong(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("G1HeapRegionSize")
              .getValue());

  private HeapSizes() {}

  /** Returns how many entries fit in 1/32 of the heap, but at most {@code maxCount}. */
  public static int limitEntryCount(int maxCount, int entryBytes) {
    return (int) Math.min(maxCount, Runtime.getRuntime().maxMemory() / 32 / entryBytes);
  }

  /**
   * Returns the space of an array whose elements have {@code contentBytes} in total. G1 allocates
   * whole regions for one that exceeds half of a region.
   */
  public static long getArrayBytes(long contentBytes) {
    long objectBytes = ARRAY_HEADER_BYTES + contentBytes;
    if (REGION_BYTES == 0) {
      return objectBytes;
    }
    // No object spans two regions unless it is humongous.
    return objectBytes > REGION_BYTES / 2
        ? Math.ceilDiv(objectBytes, REGION_BYTES) * REGION_BYTES
        : REGION_BYTES / (REGION_BYTES / objectBytes);
  }
}
