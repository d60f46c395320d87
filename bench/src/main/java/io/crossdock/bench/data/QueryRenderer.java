package io.crossdock.bench.data;

import static com.google.common.base.Preconditions.checkState;

import io.crossdock.bench.query.Query;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.apache.commons.math3.random.MersenneTwister;

/**
 * Draws the parameters of the 16 analyst templates. Recent ranges and frequent keys are favoured.
 */
public final class QueryRenderer {
  public static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss");

  private static final List<String> TEMPLATE_NAMES =
      List.of(
          "q01_tracking_lookup",
          "q02_hub_hourly_volume",
          "q03_customer_activity",
          "q04_carrier_exceptions",
          "q05_delayed_hubs",
          "q06_temperature_violations",
          "q07_shipment_against_plan",
          "q08_route_carriers",
          "q09_segment_revenue",
          "q10_carrier_distinct_counts",
          "q11_hub_dwell_time",
          "q12_region_flows",
          "q13_top_customers",
          "q14_late_deliveries",
          "q15_charges_above_quote",
          "q16_customer_routes");
  private static final Pattern HEADER_PATTERN =
      Pattern.compile("-- class: (\\w+)\\n-- weight: (\\d+)\\n-- days: (\\d+)\\.\\.(\\d+)");

  /** {@code weight} is the template's percentage of the mix. */
  private record Template(
      String name, String queryClass, int weight, int minDayCount, int maxDayCount, String sql) {}

  private final List<Template> templates =
      TEMPLATE_NAMES.stream().map(QueryRenderer::readTemplate).toList();
  private final FreightModel model;
  private final MersenneTwister random;

  public QueryRenderer(FreightModel model, int seed) {
    this.model = model;
    this.random = new MersenneTwister(new int[] {seed});
  }

  private static Template readTemplate(String name) {
    String resourceName = "freight/queries/" + name + ".sql";
    Matcher header = HEADER_PATTERN.matcher(SqlResources.readText(resourceName));
    checkState(header.find(), "%s has no class, weight and days header", resourceName);
    return new Template(
        name,
        header.group(1),
        Integer.parseInt(header.group(2)),
        Integer.parseInt(header.group(3)),
        Integer.parseInt(header.group(4)),
        SqlResources.readStatement(resourceName));
  }

  /** Returns every template once, in order. */
  public List<Query> renderRound() {
    return templates.stream().map(this::renderQuery).toList();
  }

  /** Returns a shuffled mix in which each block of 100 queries has the exact weights. */
  public List<Query> renderMix(int queryCount) {
    List<Template> block =
        templates.stream()
            .flatMap(template -> Collections.nCopies(template.weight(), template).stream())
            .toList();
    List<Template> sequence = new ArrayList<>();
    while (sequence.size() < queryCount) {
      double[] sortKeys = DoubleStream.generate(this::drawUniform).limit(block.size()).toArray();
      IntStream.range(0, block.size())
          .boxed()
          .sorted(Comparator.comparingDouble(index -> sortKeys[index]))
          .forEach(index -> sequence.add(block.get(index)));
    }
    return sequence.stream().limit(queryCount).map(this::renderQuery).toList();
  }

  /** The order of the draws is part of the benchmark's definition. */
  private Query renderQuery(Template template) {
    int dayCount = drawInteger(template.minDayCount(), template.maxDayCount());
    // The age of the range is Zipf-distributed, and the range starts at any whole hour.
    int ageHours = (drawRank(FreightModel.DAY_COUNT - dayCount + 1) - 1) * 24 + drawInteger(0, 23);
    int startHour = Math.max(0, (FreightModel.DAY_COUNT - dayCount) * 24 - ageHours);
    LocalDateTime startTime = FreightModel.FIRST_DAY.atStartOfDay().plusHours(startHour);
    // The shipment starts in the range's first 3 days, so a 7-day range holds all of its events.
    double shipmentDay = FreightModel.LEAD_DAY_COUNT + startHour / 24.0 + 3 * drawUniform();
    long shipmentId = 1 + (long) (shipmentDay * model.getShipmentsPerDay());

    Map<String, Object> parameters = new HashMap<>();
    parameters.put("start_time", TIMESTAMP_FORMAT.format(startTime));
    parameters.put("end_time", TIMESTAMP_FORMAT.format(startTime.plusDays(dayCount)));
    parameters.put("shipment_id", shipmentId);
    parameters.put("tracking_code", model.getTrackingCode(shipmentId));
    parameters.put("hub_id", drawKey(FreightModel.HUB_COUNT));
    parameters.put("route_id", drawKey(FreightModel.ROUTE_COUNT));
    parameters.put("carrier_id", drawKey(FreightModel.CARRIER_COUNT));
    parameters.put("customer_id", drawKey(FreightModel.CUSTOMER_COUNT));
    parameters.put("region", drawElement(FreightModel.REGIONS));
    parameters.put("country", drawElement(FreightModel.COUNTRIES));
    parameters.put("segment", drawElement(FreightModel.SEGMENTS));
    parameters.put("transport_mode", drawElement(FreightModel.TRANSPORT_MODES));
    parameters.put("note_keyword", drawElement(FreightModel.NOTE_CAUSES).replaceFirst(".* ", ""));
    parameters.put("delay_seconds", 60 * drawInteger(5, 90));
    parameters.put("temperature_c", drawInteger(80, 120) / 10.0);
    parameters.put("weight_kg", drawRank(50) - 1);
    parameters.put("dwell_hours", drawInteger(2, 10));
    parameters.put("grace_minutes", drawInteger(0, 59));
    parameters.put("charge_ratio", drawInteger(102, 112) / 100.0);
    return new Query(
        template.name(),
        template.queryClass(),
        SqlResources.substituteParameters(template.sql(), parameters));
  }

  /** Returns the sequence of Python's random(), with which the peers' queries were rendered. */
  private double drawUniform() {
    long highBits = Integer.toUnsignedLong(random.nextInt()) >>> 5;
    return (double) ((highBits << 26) | (random.nextInt() >>> 6)) / 0x1p53;
  }

  private int drawInteger(int minimum, int maximum) {
    return minimum + (int) (drawUniform() * (maximum - minimum + 1));
  }

  /** Returns a rank in 1..count with a probability of about 1 / rank. */
  private int drawRank(int count) {
    return (int) Math.pow(count + 1, drawUniform());
  }

  private long drawKey(int keyCount) {
    return (drawRank(keyCount) - 1L) * FreightModel.KEY_STRIDE % keyCount + 1;
  }

  private String drawElement(List<String> elements) {
    return elements.get(drawRank(elements.size()) - 1);
  }
}
