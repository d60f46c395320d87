-- One file of route_plans, in hash order.
SELECT shipment_id, route_id, draw_element(state, 18, ${service_levels}) AS service_level,
       convert_milliseconds(start_ms // 60000 * 60000 + planned_minutes::BIGINT * 60000 * CASE service_level
           WHEN 'overnight' THEN 100 WHEN 'express' THEN 110 WHEN 'standard' THEN 115 ELSE 125 END // 100)
           AS promised_time,
       convert_cents(event_cents * event_count * (90 + draw_integer(state, 19, 25)) // 100)::DECIMAL(12, 2)
           AS quoted_charge,
       printf('Consignee %07d, %s-%05d', draw_rank(state, 20, 5000000), draw_element(state, 21, ${countries}),
              destination_hub_id * 37) AS consignee
FROM generate_shipments(${first_shipment_id}, ${end_shipment_id}, ${file_count})
ORDER BY state, shipment_id
