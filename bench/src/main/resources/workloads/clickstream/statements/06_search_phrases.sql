SELECT lower(search_phrase) AS phrase, count(DISTINCT visitor_id) AS visitors
FROM page_views WHERE search_phrase ILIKE '%red%' OR search_phrase LIKE 'best%'
GROUP BY 1 ORDER BY visitors DESC, phrase LIMIT 20;
