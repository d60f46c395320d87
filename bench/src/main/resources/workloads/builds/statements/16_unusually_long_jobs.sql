SELECT j.job_name, count(*), sum(j.charge) FROM jobs j
WHERE j.queued_at >= DATE '2025-12-01'
  AND j.duration_seconds > 4 * (SELECT avg(h.duration_seconds) FROM jobs h WHERE h.repository_id = j.repository_id AND h.job_name = j.job_name)
GROUP BY 1 ORDER BY 1;
