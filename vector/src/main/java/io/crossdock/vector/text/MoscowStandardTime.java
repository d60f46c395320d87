package io.crossdock.vector.text;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The zone of the abbreviation MSK. Its offset changed twice, and unlike Europe/Moscow it has no
 * summer time.
 */
final class MoscowStandardTime extends ZoneRulesProvider {
  static final String ID = "MSK";

  private static final ZoneOffset USUAL_OFFSET = ZoneOffset.ofHours(3);
  private static final ZoneOffset INTERIM_OFFSET = ZoneOffset.ofHours(4);
  private static final List<ZoneOffsetTransition> TRANSITIONS =
      List.of(
          ZoneOffsetTransition.of(
              LocalDateTime.of(2011, 3, 27, 2, 0), USUAL_OFFSET, INTERIM_OFFSET),
          ZoneOffsetTransition.of(
              LocalDateTime.of(2014, 10, 26, 2, 0), INTERIM_OFFSET, USUAL_OFFSET));
  private static final ZoneRules RULES =
      ZoneRules.of(USUAL_OFFSET, USUAL_OFFSET, TRANSITIONS, TRANSITIONS, List.of());

  @Override
  protected Set<String> provideZoneIds() {
    return Set.of(ID);
  }

  @Override
  protected ZoneRules provideRules(String zoneId, boolean forCaching) {
    return RULES;
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
    return new TreeMap<>(Map.of("1", RULES));
  }
}
