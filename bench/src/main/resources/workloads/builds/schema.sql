-- A hosted build service: organizations, their repositories and commits, and the jobs and tests that ran for those.
CREATE TABLE organizations (organization_id INTEGER, slug VARCHAR, tier VARCHAR, region VARCHAR, monthly_budget NUMERIC(10, 2));
CREATE TABLE repositories (repository_id INTEGER, organization_id INTEGER, repository_name VARCHAR, main_language VARCHAR, is_private BOOLEAN, created_on DATE);
CREATE TABLE commits (sha VARCHAR, repository_id INTEGER, author_email VARCHAR, branch VARCHAR, subject VARCHAR, pushed_at TIMESTAMP, added_lines INTEGER,
  removed_lines INTEGER);
CREATE TABLE jobs (job_id BIGINT, sha VARCHAR, repository_id INTEGER, job_name VARCHAR, runner_type VARCHAR, queued_at TIMESTAMP, started_at TIMESTAMP,
  duration_seconds INTEGER, conclusion VARCHAR, attempt SMALLINT, peak_memory_gb DOUBLE PRECISION, charge NUMERIC(9, 4), credit NUMERIC(7, 2));
CREATE TABLE test_results (job_id BIGINT, suite_path VARCHAR, test_name VARCHAR, outcome VARCHAR, duration_ms DOUBLE PRECISION, failure_message VARCHAR);
