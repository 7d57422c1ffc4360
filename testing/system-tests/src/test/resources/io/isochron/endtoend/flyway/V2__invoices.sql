CREATE TABLE invoice (
  id BIGSERIAL PRIMARY KEY,
  customer_id BIGINT NOT NULL REFERENCES customer,
  total NUMERIC(14,2) NOT NULL DEFAULT 0 CHECK (total >= 0));
CREATE INDEX invoice_customer ON invoice (customer_id);
CREATE VIEW large_invoice AS SELECT id FROM invoice WHERE total > 15;
INSERT INTO invoice (customer_id, total) SELECT id, 10 * id FROM customer;
