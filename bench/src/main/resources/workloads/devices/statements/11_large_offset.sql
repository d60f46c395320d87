SELECT reading_id, energy FROM readings ORDER BY energy, reading_id LIMIT 20 OFFSET 1000000;
