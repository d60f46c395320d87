CREATE SOURCE payments (id BIGINT, amount BIGINT)
WITH (connector = 'kafka', bootstrap_servers = '${bootstrap_servers}', topic = 'chain-input');

CREATE MATERIALIZED VIEW distinct_payments AS SELECT DISTINCT ON (id) * FROM payments ORDER BY id, amount;
CREATE MATERIALIZED VIEW totals AS SELECT id, sum(amount) AS total FROM distinct_payments GROUP BY id;
CREATE MATERIALIZED VIEW shares AS SELECT id, amount, total FROM totals JOIN distinct_payments USING (id);

CREATE SINK publish_shares
WITH (connector = 'kafka', bootstrap_servers = '${bootstrap_servers}', topic = 'chain-output', key = 'id', envelope = 'upsert')
AS SELECT * FROM shares;
