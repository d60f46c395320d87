-- Health insurance claims. Amounts are NUMERIC, and the provider, procedure and diagnosis frequencies follow Zipf's law.
CREATE TABLE members (member_number VARCHAR, full_name VARCHAR, birth_date DATE, sex VARCHAR, state VARCHAR, risk_score DOUBLE PRECISION);
CREATE TABLE providers (provider_code VARCHAR, specialty VARCHAR, is_in_network BOOLEAN);
CREATE TABLE fee_schedules (procedure_code VARCHAR, valid_from DATE, valid_until DATE, fee NUMERIC(10, 2));
CREATE TABLE claims (
    claim_id BIGINT, member_number VARCHAR, provider_code VARCHAR, claim_type VARCHAR, diagnosis_code VARCHAR,
    admitted_on DATE, discharged_on DATE, received_at TIMESTAMP, status VARCHAR, denial_reason VARCHAR,
    total_amount NUMERIC(12, 2), deductible NUMERIC(12, 2), note VARCHAR);
CREATE TABLE claim_lines (
    line_id BIGINT, claim_id BIGINT, procedure_code VARCHAR, modifier VARCHAR, service_date DATE, units INTEGER,
    billed NUMERIC(12, 2), allowed NUMERIC(12, 2), copay NUMERIC(8, 2));
CREATE TABLE payments (payment_reference VARCHAR, claim_id BIGINT, paid_on DATE, method VARCHAR, amount NUMERIC(12, 2));
