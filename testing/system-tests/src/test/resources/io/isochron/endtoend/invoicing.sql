CREATE SEQUENCE invoice_no START 5000 INCREMENT 10;
CREATE TABLE currency (code CHAR(3) PRIMARY KEY, name TEXT NOT NULL);
CREATE TABLE customer (
  id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  "Name" VARCHAR(200) NOT NULL DEFAULT 'unknown',
  vat_no VARCHAR(20) UNIQUE,
  address JSONB,
  created_at TIMESTAMPTZ NOT NULL DEFAULT now());
CREATE TABLE invoice (
  id SERIAL PRIMARY KEY,
  token UUID NOT NULL DEFAULT gen_random_uuid(),
  number BIGINT NOT NULL DEFAULT nextval('invoice_no'),
  customer_id BIGINT NOT NULL REFERENCES customer,
  currency CHAR(3) NOT NULL REFERENCES currency,
  status VARCHAR(10) NOT NULL DEFAULT 'draft' CHECK (status IN ('draft', 'paid')),
  issued_on DATE NOT NULL DEFAULT CURRENT_DATE,
  total NUMERIC(14,2) NOT NULL DEFAULT 0 CONSTRAINT not_negative CHECK (total >= 0));
CREATE TABLE line (invoice_id INT, place INT, weight REAL, due TIME, share NUMERIC, PRIMARY KEY (invoice_id, place));
CREATE TABLE log (at TIMESTAMP(3), note TEXT, scan BYTEA);
CREATE INDEX invoice_customer ON invoice (customer_id, issued_on);
CREATE UNIQUE INDEX invoice_number ON invoice (number);
CREATE VIEW unpaid AS SELECT * FROM invoice WHERE status = 'draft';
CREATE VIEW debts AS SELECT c."Name", sum(total) AS debt FROM unpaid JOIN customer c ON c.id = customer_id GROUP BY 1;
COMMENT ON TABLE log IS 'It''s for auditors';
COMMENT ON COLUMN invoice.total IS 'With tax';

INSERT INTO currency VALUES ('EUR', 'Euro €'), ('NOK', 'Krone');
INSERT INTO customer ("Name", vat_no, address) VALUES ('Åse', 'NO1', '{"city": "Oslo", "floor": 2}'), ('Bo', NULL, NULL);
INSERT INTO invoice (customer_id, currency, total) SELECT 1 + i % 2, 'EUR', i * 1.25 FROM generate_series(1, 5000) i;
INSERT INTO line SELECT 1 + i / 3, i % 3, i / 7.0, '12:30:01.5', i / 8.0 FROM generate_series(1, 3000) i;
INSERT INTO log VALUES ('2026-01-31 23:59:59.999', E'tab\tline\nslash\\', '\x00ff'), (NULL, '', NULL), (NULL, '', NULL);
