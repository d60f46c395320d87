-- DuckDB macros that draw seeded values from a row key k. Each column uses its own salt, from 0 to 63. The hash is explicit
-- integer arithmetic, because DuckDB's hash() may change between versions.
CREATE MACRO mix_round(x) AS (xor(x, x >> 16) * 73244475) & 4294967295;
CREATE MACRO hash_key(k, salt) AS mix_round(mix_round(
    (k + (k >> 32) * 40503 + (salt + ${hash_seed} * 64)::BIGINT * 2654435761) & 4294967295));
CREATE MACRO draw_uniform(k, salt) AS hash_key(k, salt) / 4294967296;
CREATE MACRO draw_integer(k, salt, n) AS (hash_key(k, salt) * n) >> 32;
CREATE MACRO draw_rank(k, salt, n) AS floor(pow(n + 1, draw_uniform(k, salt)))::BIGINT;
CREATE MACRO draw_element(k, salt, elements) AS elements[draw_rank(k, salt, len(elements))];
CREATE MACRO convert_cents(cents) AS cents::DECIMAL(14, 0) * 0.01;
