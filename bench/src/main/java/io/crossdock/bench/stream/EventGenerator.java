package io.crossdock.bench.stream;

import io.crossdock.bench.data.FreightModel;
import java.util.SplittableRandom;

/** Generates the events of some settings. Equal settings give equal events. */
final class EventGenerator {
  private static final int[] CUMULATIVE_TYPE_PERCENTAGES = {12, 43, 74, 86, 98, 100};
  private static final int MAX_DISORDER_MILLIS = 3_000;
  private static final int ACTIVE_SHIPMENT_COUNT = 5_000_000;
  private static final int EVENTS_PER_SHIPMENT = 8;

  private final EventSettings settings;
  private final SplittableRandom random;
  private final ZipfSampler hubSampler = new ZipfSampler(FreightModel.HUB_COUNT);
  private final ZipfSampler routeSampler = new ZipfSampler(FreightModel.ROUTE_COUNT);
  private final ZipfSampler customerSampler = new ZipfSampler(FreightModel.CUSTOMER_COUNT);
  private long nextEventId;

  EventGenerator(EventSettings settings) {
    this.settings = settings;
    this.random = new SplittableRandom(settings.seed());
  }

  ShipmentEvent generateEvent() {
    long eventId = nextEventId++;
    long shipmentId = 1 + eventId / EVENTS_PER_SHIPMENT + random.nextInt(ACTIVE_SHIPMENT_COUNT);
    boolean isHot = random.nextDouble() < settings.hotKeyFraction();
    boolean isLate = random.nextDouble() < settings.lateFraction();
    int hubId = hubSampler.sampleValue(random);
    int routeId = routeSampler.sampleValue(random);
    int customerId = customerSampler.sampleValue(random);
    int weightHundredths = 10 + random.nextInt(random.nextInt(10) == 0 ? 100_000 : 3_000);
    int chargeCents = 499 + weightHundredths / 2 + random.nextInt(2_000);
    int delaySeconds = random.nextInt(10) < 7 ? 0 : random.nextInt(7_200);
    int typePercentile = random.nextInt(100);
    int typeIndex = 0;
    while (typePercentile >= CUMULATIVE_TYPE_PERCENTAGES[typeIndex]) {
      typeIndex++;
    }

    long eventMillis =
        settings.getScheduledMillis(eventId)
            - random.nextInt(MAX_DISORDER_MILLIS + 1)
            - (isLate ? settings.lateMillis() : 0);
    int carrierId = 1 + random.nextInt(FreightModel.CARRIER_COUNT);
    int temperatureTenths =
        random.nextInt(10) == 0 ? random.nextInt(-250, 151) : ShipmentEvent.ABSENT;
    int noteIndex =
        random.nextInt(20) == 0
            ? random.nextInt(ShipmentEvent.JSON_NOTES.size())
            : ShipmentEvent.ABSENT;
    return new ShipmentEvent(
        eventId,
        shipmentId,
        eventMillis,
        typeIndex,
        isHot ? 1 : hubId,
        isHot ? 1 : routeId,
        carrierId,
        isHot ? 1 : customerId,
        weightHundredths,
        chargeCents,
        delaySeconds,
        temperatureTenths,
        noteIndex);
  }
}
