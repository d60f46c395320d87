SELECT count(*) FROM (SELECT clicked_isrc FROM searches WHERE clicked_isrc IS NOT NULL EXCEPT SELECT isrc FROM plays WHERE played_ms >= 30000) s;
