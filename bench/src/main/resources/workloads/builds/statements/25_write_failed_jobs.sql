CREATE TABLE failed_jobs AS
SELECT j.job_id, j.job_name, j.queued_at, j.charge, c.author_email, c.subject, r.repository_name
FROM jobs j JOIN commits c USING (sha) JOIN repositories r ON r.repository_id = j.repository_id WHERE j.conclusion IN ('failure', 'timed_out');
SELECT count(*), sum(charge), sum(length(subject)) FROM failed_jobs;
