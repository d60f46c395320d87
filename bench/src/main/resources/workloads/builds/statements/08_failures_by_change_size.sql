SELECT CASE WHEN c.added_lines + c.removed_lines < 20 THEN 'small' WHEN c.added_lines + c.removed_lines < 500 THEN 'medium' ELSE 'large' END AS change_size,
       j.job_name, count(*), count(*) FILTER (WHERE j.conclusion = 'failure')
FROM jobs j JOIN commits c USING (sha) GROUP BY 1, 2 ORDER BY 1, 2;
