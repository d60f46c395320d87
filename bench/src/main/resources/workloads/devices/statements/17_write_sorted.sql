CREATE TABLE readings_by_device AS SELECT device_id, reading_id, reading_time, firmware, energy FROM readings ORDER BY device_id, reading_id;
SELECT count(*), sum(device_id), sum(energy) FROM readings_by_device;
