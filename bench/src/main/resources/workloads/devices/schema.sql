-- Reports of a fleet of devices, with a JSON payload and a log line. Each statement stresses one function or operator.
CREATE TABLE devices (device_id INTEGER, serial_number VARCHAR, model VARCHAR, region VARCHAR);
CREATE TABLE readings (reading_id BIGINT, device_id INTEGER, gateway_id INTEGER, site_id INTEGER, firmware VARCHAR, reading_time TIMESTAMP,
  calibration_time TIMESTAMP, temperature DOUBLE PRECISION, voltage DOUBLE PRECISION, latency_ms INTEGER, energy NUMERIC(10, 2),
  tariff NUMERIC(6, 2));
CREATE TABLE reports (report_id BIGINT, site_id INTEGER, payload VARCHAR, log_line VARCHAR);
