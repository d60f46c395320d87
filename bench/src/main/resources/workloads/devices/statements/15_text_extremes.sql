SELECT site_id, min(model), max(serial_number), max(firmware) FROM readings JOIN devices USING (device_id) GROUP BY 1 ORDER BY 1;
