SELECT split_part(c.branch, '/', 1) AS branch_kind, j.attempt, count(*), round(sum(j.charge), 2)
FROM jobs j JOIN commits c USING (sha) WHERE j.attempt > 1 GROUP BY 1, 2 ORDER BY 1, 2;
