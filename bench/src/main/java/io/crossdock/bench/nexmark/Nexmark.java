package io.crossdock.bench.nexmark;

import io.crossdock.bench.data.SqlResources;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * The queries and the events of the Nexmark auction benchmark. Of 50 events, 1 is a person, 3 are
 * auctions and 46 are bids. Half of the bids go to one recent auction, and three quarters come from
 * one recent person. Not thread-safe.
 */
public final class Nexmark {
  /** The columns of each source other than {@code event_time}. */
  public static final Map<String, String> COLUMNS_BY_SOURCE =
      Map.of(
          "person", "person_id BIGINT, full_name TEXT, city TEXT, state TEXT",
          "auction",
              "auction_id BIGINT, item_name TEXT, seller_id BIGINT, category BIGINT, expires_at TIMESTAMP",
          "bid",
              "auction_id BIGINT, bidder_id BIGINT, price BIGINT, channel TEXT, url TEXT, extra TEXT");

  private static final LocalDateTime START_TIME = LocalDateTime.of(2026, 3, 15, 18, 58);
  private static final List<String> STATES = List.of("CA", "ID", "OR", "WA", "AZ", "WY");
  private static final List<String> CHANNELS = List.of("Apple", "Google", "Facebook", "Baidu");
  private static final int HOT_ID_DISTANCE = 100;

  /** A JSON event, and the name of its source and topic. */
  public record Event(String topic, String json) {}

  private final SplittableRandom random;
  private final long nanosPerEvent;
  private long eventCount;
  private long personCount;
  private long auctionCount;

  public Nexmark(long seed, int eventsPerSecond) {
    random = new SplittableRandom(seed);
    nanosPerEvent = TimeUnit.SECONDS.toNanos(1) / eventsPerSecond;
  }

  /** Returns the queries by name, in order. */
  public static Map<String, String> loadQueries() {
    return loadQueries("nexmark/queries.sql");
  }

  static Map<String, String> loadQueries(String resourceName) {
    Map<String, String> queries = new LinkedHashMap<>();
    Pattern.compile("-- name: (\\w+)\n([^;]*);")
        .matcher(SqlResources.readText(resourceName))
        .results()
        .forEach(match -> queries.put(match.group(1), match.group(2)));
    return queries;
  }

  /** Returns the statements that create the sources and the table of the queries. */
  public static List<String> listSetupStatements(String bootstrapServers) {
    List<String> statements = new ArrayList<>();
    statements.add(
        "CREATE TABLE side_input AS SELECT i::bigint AS lookup_key, 'value ' || i AS lookup_value FROM generate_series(0, 9999) t (i)");
    COLUMNS_BY_SOURCE.forEach((name, columns) ->
        statements.add(
            "CREATE SOURCE %1$s (%2$s, event_time TIMESTAMP, WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND) WITH (connector = 'kafka', bootstrap_servers = '%3$s', topic = '%1$s')"
                .formatted(name, columns, bootstrapServers)));
    return statements;
  }

  public Event generateEvent() {
    LocalDateTime time = START_TIME.plusNanos(eventCount * nanosPerEvent);
    long position = eventCount++ % 50;
    StringBuilder json =
        new StringBuilder("{\"event_time\":\"")
            .append(time.format(DateTimeFormatter.ISO_LOCAL_DATE_TIME))
            .append('"');
    if (position == 0) {
      appendField(json, "person_id", personCount++);
      appendField(json, "full_name", "name " + personCount);
      appendField(json, "city", "city " + random.nextInt(10));
      appendField(json, "state", STATES.get(random.nextInt(STATES.size())));
    } else if (position < 4) {
      appendField(json, "auction_id", auctionCount++);
      appendField(json, "item_name", "item " + auctionCount);
      appendField(json, "seller_id", chooseId(personCount, 1000, 0.75));
      appendField(json, "category", random.nextInt(10, 15));
      appendField(
          json,
          "expires_at",
          time.plusNanos(random.nextInt(3333) * nanosPerEvent)
              .format(DateTimeFormatter.ISO_LOCAL_DATE_TIME));
    } else {
      int channel = random.nextInt(random.nextBoolean() ? CHANNELS.size() : 10_000);
      appendField(json, "auction_id", chooseId(auctionCount, 100, 0.5));
      appendField(json, "bidder_id", chooseId(personCount, 1000, 0.75));
      appendField(json, "price", (long) Math.pow(10, random.nextDouble(2, 8)));
      appendField(
          json,
          "channel",
          channel < CHANNELS.size() ? CHANNELS.get(channel) : "channel-" + channel);
      appendField(
          json,
          "url",
          "https://example.invalid/a"
              + channel % 97
              + "/b"
              + channel % 11
              + "/c/item?query=1"
              + (channel % 10 == 0 ? "" : "&channel_id=" + channel));
      byte[] extra = new byte[48];
      random.nextBytes(extra);
      appendField(json, "extra", Base64.getEncoder().encodeToString(extra));
    }
    return new Event(
        position == 0 ? "person" : position < 4 ? "auction" : "bid", json.append('}').toString());
  }

  private long chooseId(long idCount, int recentCount, double hotFraction) {
    return random.nextDouble() < hotFraction
        ? (idCount - 1) / HOT_ID_DISTANCE * HOT_ID_DISTANCE
        : random.nextLong(Math.max(0, idCount - recentCount), idCount);
  }

  private static void appendField(StringBuilder json, String name, Object value) {
    String quote = value instanceof String ? "\"" : "";
    json.append(",\"").append(name).append("\":").append(quote).append(value).append(quote);
  }
}
