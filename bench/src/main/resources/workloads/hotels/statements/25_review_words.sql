SELECT word, count(*), avg(score) FROM (SELECT score, unnest(string_to_array(lower(replace(body, ',', '')), ' ')) AS word FROM reviews WHERE review_language = 'de') w
WHERE length(word) > 3 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 30;
