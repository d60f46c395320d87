SELECT lower(trim(phrase)) AS normalized_phrase, count(*) AS search_count, count(clicked_isrc) AS click_count
FROM searches WHERE result_count < 3 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100;
