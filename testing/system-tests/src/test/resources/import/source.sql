CREATE SCHEMA tms;
SET search_path = tms;
CREATE TYPE status AS ENUM ('BOOKED', 'it''s \ odd', 'DELIVERED');
CREATE DOMAIN money_amount AS numeric(12,2) NOT NULL DEFAULT 0 CHECK (VALUE >= 0);
CREATE TABLE customer (id int GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 5) PRIMARY KEY, vat text UNIQUE, seen inet, during daterange);
CREATE TABLE invoice (
  id bigserial PRIMARY KEY, customer int NOT NULL REFERENCES customer ON DELETE CASCADE,
  state status NOT NULL DEFAULT 'BOOKED', net money_amount, gross numeric GENERATED ALWAYS AS (net * 1.25) STORED,
  token uuid DEFAULT uuidv7(), CONSTRAINT small CHECK (net < 1000));
CREATE INDEX by_customer ON invoice (customer);
CREATE INDEX by_lower ON customer (lower(vat));
CREATE VIEW totals AS SELECT customer, sum(net) AS net FROM invoice GROUP BY customer;
CREATE VIEW large_totals AS SELECT * FROM totals WHERE net > 10;
CREATE VIEW by_address AS SELECT id FROM customer ORDER BY seen;
COMMENT ON TABLE invoice IS 'It''s a \ comment';
COMMENT ON COLUMN invoice.net IS 'Without tax';
CREATE SEQUENCE unused START 7;
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER touched BEFORE UPDATE ON invoice FOR EACH ROW EXECUTE FUNCTION touch();
INSERT INTO customer (vat, seen, during) VALUES ('NO1', '10.0.0.1/8', '[2027-01-01,2027-02-01)'), (NULL, NULL, NULL);
INSERT INTO invoice (customer, state, net) VALUES (10, 'it''s \ odd', 12.5), (15, DEFAULT, DEFAULT);

-- No key, and a row twice.
CREATE TABLE "values" (
  b bool, f real, d float8, n numeric, wide numeric(50,10), hundreds numeric(5,-2), c char(4), v varchar(9), t text, day date, clock time(3),
  stamp timestamp, instant timestamptz, span interval, days interval day, bytes bytea, j json, jb jsonb, words text[], states status[], zoned timetz);
INSERT INTO "values" SELECT true, 1.1::real / 3, 0.1::float8 + 0.2, 1.500, 1e39, 12345, 'a', 'ø ', E'\\.\t\n\r\\N\b\f\013\001😀', '0044-03-15 BC', '24:00',
  '2027-03-04 01:02:03.456789', '1850-10-31 02:30+05:45', '-1 year 2 days -03:00:00.5', '3 days', '\x00ff5c', '{"b": 1,  "b": 2e0}', '{"b": 1.50, "a": [null]}',
  '{"a b",NULL,"NULL","\\",""}', '{BOOKED}', '10:00+02' FROM generate_series(1, 2);
INSERT INTO "values" (f, d, n, t) VALUES ('NaN', '-Infinity', 1e-30, ''), ('-0', 5e-324, 0, '\.'), (NULL, NULL, NULL, NULL);

CREATE TABLE "Odd"";DROP TABLE x; {fn a} ? %s $1 \" ("select" numeric, "a.b'c" serial, "é
" text, CONSTRAINT "k"" PRIMARY KEY" PRIMARY KEY ("select"));
INSERT INTO "Odd"";DROP TABLE x; {fn a} ? %s $1 \" VALUES (1.0, DEFAULT, 'x');

CREATE TABLE scan (id int, day date, place text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE scan_2026 PARTITION OF scan FOR VALUES FROM ('2026-01-01') TO ('2027-01-01');
CREATE TABLE scan_2027 (place text, day date NOT NULL, id int NOT NULL);
ALTER TABLE scan ATTACH PARTITION scan_2027 FOR VALUES FROM ('2027-01-01') TO ('2028-01-01');
CREATE INDEX by_place ON scan (place);
CREATE TABLE scan_note (id int, day date, FOREIGN KEY (id, day) REFERENCES scan);
INSERT INTO scan VALUES (1, '2026-05-05', 'OSL'), (2, '2027-05-05', 'BGO');

CREATE TABLE vehicle (id int PRIMARY KEY);
CREATE TABLE truck (axles int) INHERITS (vehicle);
CREATE VIEW fleet AS SELECT count(*) FROM vehicle;
INSERT INTO vehicle VALUES (1);
INSERT INTO truck VALUES (1, 3);

CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE login (name text COLLATE folded PRIMARY KEY, alias text COLLATE folded UNIQUE);
INSERT INTO login VALUES ('Ann', 'a');
