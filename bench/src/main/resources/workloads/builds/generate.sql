-- Scale 1 has 6 million jobs and 10 million test results over a year. The activity of repositories, authors and test suites is skewed.
CREATE MACRO draw_noun(k, salt) AS draw_element(k, salt, ['api', 'cache', 'login', 'parser', 'billing', 'search', 'export', 'queue', 'schema', 'upload',
  'session', 'report', 'router', 'token', 'layout', 'metrics', 'webhook', 'locale', 'backup', 'editor']);
CREATE MACRO format_sha(n) AS printf('%08x%08x%08x', hash_key(n, 1), hash_key(n, 2), n);
CREATE MACRO find_repository(n) AS 1 + floor(count_rows(150000) * pow(draw_uniform(n, 3), 4));
CREATE MACRO find_push_time(n) AS TIMESTAMP '2025-01-01' + to_seconds(n * 31536000 // count_rows(2000000));

INSERT INTO organizations
SELECT i, printf('%s-labs-%d', draw_noun(i, 4), i), draw_element(i, 5, ['free', 'team', 'business', 'enterprise']),
       draw_element(i, 6, ['us-east', 'eu-west', 'us-west', 'ap-south', 'sa-east']), CASE WHEN draw_uniform(i, 7) < 0.6 THEN 5 * draw_rank(i, 8, 200) END
FROM range(1, count_rows(20000) + 1) t(i);

INSERT INTO repositories
SELECT i, draw_rank(i, 9, count_rows(20000)), printf('%s-%s-%d', draw_noun(i, 10), draw_element(i, 11, ['service', 'ui', 'lib', 'infra']), i),
       draw_element(i, 12, ['TypeScript', 'Python', 'Java', 'Go', 'C#', 'Rust', 'Ruby', 'C++', 'Kotlin']), draw_uniform(i, 13) < 0.7,
       DATE '2018-01-01' + draw_integer(i, 14, 2500)::INTEGER
FROM range(1, count_rows(150000) + 1) t(i);

INSERT INTO commits
SELECT format_sha(i), find_repository(i),
       CASE WHEN draw_uniform(i, 15) < 0.1 THEN 'updates[bot]@bots.example' ELSE printf('developer%d@corp.example', draw_rank(i, 16, 200000)) END,
       CASE WHEN draw_uniform(i, 17) < 0.35 THEN 'main' ELSE printf('%s/%s-%d', draw_element(i, 18, ['feature', 'fix', 'release']), draw_noun(i, 19), draw_integer(i, 20, 900)) END,
       printf('%s the %s %s (#%d)', draw_element(i, 21, ['Fix', 'Update', 'Add', 'Refactor', 'Revert', 'Document']), draw_noun(i, 22), draw_noun(i, 23), draw_rank(i, 24, 30000)),
       find_push_time(i), draw_rank(i, 25, 4000), draw_rank(i, 26, 1500) - 1
FROM range(count_rows(2000000)) t(i);

INSERT INTO jobs
SELECT 700000000 + i, format_sha(i // 3), find_repository(i // 3), draw_element(i, 27, ['unit-tests', 'lint', 'build', 'integration-tests', 'package', 'deploy', 'e2e']),
       draw_element(i, 28, ['linux-2', 'linux-8', 'windows-4', 'macos-6', 'linux-arm-4', 'gpu-1']), find_push_time(i // 3) + to_seconds(i % 3 * 20),
       CASE WHEN draw_uniform(i, 29) < 0.98 THEN find_push_time(i // 3) + to_seconds(40 + draw_rank(i, 30, 1800)) END, 10 + draw_rank(i, 31, 5400),
       draw_element(i, 32, ['success', 'success', 'success', 'failure', 'cancelled', 'timed_out']), 1 + floor(3 * pow(draw_uniform(i, 33), 12)),
       0.2 + 15 * draw_uniform(i, 31) * draw_uniform(i, 34), (13 * (10 + draw_rank(i, 31, 5400)))::DECIMAL(9, 0) * 0.0001,
       CASE WHEN draw_uniform(i, 35) < 0.05 THEN convert_cents(draw_rank(i, 36, 100)) END
FROM range(3 * count_rows(2000000)) t(i);

INSERT INTO test_results
SELECT 700000000 + i // 25 * 15 + draw_integer(i // 25, 37, 15), printf('tests/%s/%s_%d.spec', draw_noun(i, 38), draw_noun(i, 39), draw_rank(i, 40, 40)),
       printf('%s %s', draw_element(i, 41, ['returns', 'rejects', 'updates', 'handles', 'retries']), draw_noun(i, 42)),
       CASE WHEN draw_uniform(i, 43) < 0.04 THEN 'failed' WHEN draw_uniform(i, 43) < 0.1 THEN 'skipped' ELSE 'passed' END, round(exp(9 * draw_uniform(i, 44)), 3),
       CASE WHEN draw_uniform(i, 43) < 0.04 THEN printf('%s: %s failed after %d ms at line %d', draw_element(i, 45, ['AssertionError', 'TimeoutError', 'TypeError',
         'ConnectionError']), draw_noun(i, 46), draw_rank(i, 47, 30000), draw_integer(i, 48, 800)) END
FROM range(count_rows(10000000)) t(i);
