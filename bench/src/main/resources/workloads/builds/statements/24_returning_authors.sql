SELECT count(*) FROM (SELECT author_email, repository_id FROM commits WHERE pushed_at < DATE '2025-07-01'
                      INTERSECT SELECT author_email, repository_id FROM commits WHERE pushed_at >= DATE '2025-07-01') s;
