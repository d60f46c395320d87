SELECT payload::json -> 'radio' ->> 'band' AS band, sum((payload::json -> 'battery' ->> 'level')::integer),
  min((payload::json -> 'radio' ->> 'rssi')::integer), max((payload::json -> 'radio' -> 'cells' ->> 1)::integer)
FROM reports WHERE (payload::json ->> 'status') <> 'offline' GROUP BY 1 ORDER BY 1;
