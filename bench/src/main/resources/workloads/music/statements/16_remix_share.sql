SELECT t.genre, count(*), sum(p.royalty) FROM plays p JOIN tracks t USING (isrc)
WHERE (t.title ILIKE '%remix%' OR t.title LIKE '% - Live') AND t.release_date >= DATE '2020-01-01' GROUP BY 1 ORDER BY 1;
