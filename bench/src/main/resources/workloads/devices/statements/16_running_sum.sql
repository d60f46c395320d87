SELECT sum(total), sum(peak) FROM (
  SELECT sum(energy) OVER (PARTITION BY gateway_id, site_id ORDER BY reading_id) AS total,
    max(latency_ms) OVER (PARTITION BY gateway_id, site_id ORDER BY reading_id ROWS 100 PRECEDING) AS peak
  FROM readings) running;
