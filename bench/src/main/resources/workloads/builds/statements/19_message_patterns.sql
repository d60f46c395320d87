SELECT regexp_replace(failure_message, '[0-9]+', 'N', 'g') AS message_pattern, count(*) FROM test_results
WHERE failure_message IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25;
