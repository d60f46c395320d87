-- The events of one day, without event_id.
WITH shipments AS (
    SELECT *, printf('NF%010X', ((shipment_id::HUGEINT * ${tracking_multiplier} + ${seed}) & ${tracking_mask})::BIGINT)
                  AS tracking_code
    FROM generate_shipments(${first_shipment_id},
                            ${end_shipment_id}, 1)
    WHERE start_ms + transit_ms >= ${day_start_ms}),
steps AS (
    SELECT *, start_ms + transit_ms * (step * 1000 + draw_integer(event_state, 23, 900)) // (event_count * 1000)
                  AS event_ms
    FROM (SELECT *, hash_key(state + step, 22) AS event_state
          FROM (SELECT *, unnest(range(event_count)) AS step FROM shipments))),
events AS (
    SELECT shipment_id, convert_milliseconds(event_ms) AS event_time,
           CASE WHEN step = 0 THEN 'picked_up'
                WHEN step = event_count - 1 THEN 'delivered'
                WHEN draw_integer(event_state, 24, 50) = 0 THEN 'exception'
                WHEN step = event_count - 2 THEN 'out_for_delivery'
                WHEN step % 2 = 1 THEN 'arrived_hub' ELSE 'departed_hub' END AS event_type,
           CASE WHEN step = 0 THEN origin_hub_id
                WHEN step >= event_count - 2 THEN destination_hub_id
                ELSE draw_zipf_key(state + (step + 1) // 2, 25, ${hub_count}) END AS hub_id,
           route_id, carrier_id, customer_id,
           convert_cents(weight_hundredths)::DECIMAL(9, 2) AS weight_kg,
           convert_cents(event_cents * (80 + draw_integer(event_state, 26, 41)) // 100)::DECIMAL(12, 2) AS charge,
           (draw_rank(event_state, 27, 7200) * CASE event_type WHEN 'exception' THEN 12 ELSE 1 END
               - draw_integer(event_state, 28, 120))::INTEGER AS delay_seconds,
           CASE WHEN draw_integer(state, 29, 100) < 8
                THEN (20 + draw_integer(event_state, 30, 40) + draw_rank(event_state, 31, 100)) / 10 END
               AS temperature_c,
           tracking_code,
           CASE WHEN event_type = 'exception' OR draw_integer(event_state, 32, 100) = 0
                THEN printf('%s, reported by operator %d at dock %d', draw_element(event_state, 33, ${note_causes}),
                            draw_integer(event_state, 34, 5000), 1 + draw_integer(event_state, 35, 60)) END AS note
    FROM steps WHERE event_ms >= ${day_start_ms} AND event_ms < ${day_end_ms})
SELECT * FROM events
