CREATE TABLE track_days AS
SELECT isrc, started_at::date AS play_date, count(*) AS play_count, sum(royalty) AS royalties FROM plays WHERE played_ms >= 30000 GROUP BY 1, 2;
SELECT count(*), sum(play_count), sum(royalties) FROM track_days;
