SELECT runner_type, job_name, avg(peak_memory_gb), stddev_samp(peak_memory_gb), max(peak_memory_gb), corr(peak_memory_gb, duration_seconds)
FROM jobs GROUP BY 1, 2 ORDER BY 1, 2;
