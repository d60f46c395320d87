WITH nights AS (SELECT hotel_id, night - CAST(row_number() OVER (PARTITION BY hotel_id ORDER BY night) AS INTEGER) AS run_start FROM room_rates WHERE free_rooms < 2),
runs AS (SELECT count(*) AS night_count FROM nights GROUP BY hotel_id, run_start)
SELECT night_count, count(*) FROM runs GROUP BY 1 ORDER BY 1;
