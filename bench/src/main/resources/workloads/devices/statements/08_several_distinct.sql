SELECT site_id, count(DISTINCT gateway_id), count(DISTINCT firmware), count(DISTINCT tariff), count(DISTINCT latency_ms)
FROM readings GROUP BY 1 ORDER BY 1;
