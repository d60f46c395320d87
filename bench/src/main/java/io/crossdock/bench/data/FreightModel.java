package io.crossdock.bench.data;

import io.crossdock.bench.runtime.BenchmarkException;
import java.time.LocalDate;
import java.util.List;

/** The dimensions and key distributions of the freight data at one scale and seed. */
public record FreightModel(double scale, long seed) {
  public static final int HUB_COUNT = 2_000;
  public static final int ROUTE_COUNT = 100_000;
  public static final int CARRIER_COUNT = 200;
  public static final int CUSTOMER_COUNT = 1_000_000;

  public static final LocalDate FIRST_DAY = LocalDate.of(2026, 1, 1);
  public static final int DAY_COUNT = 90;

  /** An upper bound on the transit time. Shipments start this many days before the first day. */
  static final int LEAD_DAY_COUNT = 4;

  /** Coprime with every key count, so that (rank - 1) * KEY_STRIDE is a permutation. */
  static final int KEY_STRIDE = 7919;

  /** Odd, so that multiplication modulo 2^40 is a permutation. */
  static final long TRACKING_MULTIPLIER = 679_535_556_991L;

  static final long TRACKING_MASK = (1L << 40) - 1;
  static final List<String> REGIONS =
      List.of("north", "south", "east", "west", "central", "coastal", "alpine", "islands");
  static final List<String> COUNTRIES =
      List.of(
          "DE", "FR", "GB", "IT", "ES", "PL", "NL", "BE", "SE", "AT", "CZ", "DK", "PT", "FI", "IE",
          "NO");
  static final List<String> SEGMENTS =
      List.of("retail", "manufacturing", "ecommerce", "pharma", "food", "automotive");
  static final List<String> TRANSPORT_MODES = List.of("road", "rail", "air", "sea");
  static final List<String> SERVICE_LEVELS = List.of("standard", "economy", "express", "overnight");
  static final List<String> NOTE_CAUSES =
      List.of(
          "address incomplete",
          "package damaged",
          "customs hold",
          "weather delay",
          "vehicle breakdown",
          "consignee absent",
          "label unreadable",
          "missed connection");

  private static final int EVENTS_AT_SCALE_ONE = 10_000_000;
  private static final int MEAN_EVENTS_PER_SHIPMENT = 8;

  public FreightModel {
    if (!(scale > 0) || seed < 0) {
      throw new BenchmarkException(
          "--scale must be positive and --data-seed not negative, but they are "
              + scale
              + " and "
              + seed);
    }
  }

  long getShipmentsPerDay() {
    return Math.max(
        1, (long) Math.rint(scale * EVENTS_AT_SCALE_ONE / MEAN_EVENTS_PER_SHIPMENT / DAY_COUNT));
  }

  String getTrackingCode(long shipmentId) {
    return "NF%010X".formatted((shipmentId * TRACKING_MULTIPLIER + seed) & TRACKING_MASK);
  }
}
