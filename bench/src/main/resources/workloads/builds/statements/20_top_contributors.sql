SELECT * FROM (
  SELECT r.main_language, c.author_email, sum(c.added_lines) AS line_count, rank() OVER (PARTITION BY r.main_language ORDER BY sum(c.added_lines) DESC) AS author_rank
  FROM commits c JOIN repositories r USING (repository_id) GROUP BY 1, 2) s
WHERE author_rank <= 5 ORDER BY 1, 4, 2;
