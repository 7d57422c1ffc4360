-- Each line runs here and in PostgreSQL. Rows, SQLSTATEs and the names of violated constraints must agree.

-- Never checked or acted on
CREATE TABLE up (id INT PRIMARY KEY, code INT UNIQUE)
CREATE TABLE uc (id INT PRIMARY KEY, p INT REFERENCES up ON DELETE CASCADE ON UPDATE SET NULL NOT ENFORCED NOT NULL, code INT, CONSTRAINT by_code FOREIGN KEY (code) REFERENCES up (code) MATCH FULL ON DELETE RESTRICT NOT ENFORCED INITIALLY DEFERRED)
INSERT INTO up VALUES (1, 10), (2, 20), (3, 30)
INSERT INTO uc VALUES (1, 1, 10), (2, 2, 20), (9, 9, 90)
DELETE FROM up WHERE id = 1
UPDATE up SET id = 4, code = 40 WHERE id = 2
UPDATE uc SET p = 8 WHERE id = 9
SELECT * FROM uc
SELECT conname, conenforced, convalidated, condeferred, confdeltype, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f' AND conrelid = 'uc'::regclass
SELECT constraint_name, enforced FROM information_schema.table_constraints WHERE table_name = 'uc' AND constraint_type <> 'CHECK'
SELECT constraint_name, delete_rule FROM information_schema.referential_constraints WHERE constraint_name = 'by_code'
ALTER TABLE uc VALIDATE CONSTRAINT by_code
ALTER TABLE uc ADD CONSTRAINT late FOREIGN KEY (id) REFERENCES up NOT VALID NOT ENFORCED
ALTER TABLE uc ADD COLUMN extra INT DEFAULT 77 REFERENCES up NOT ENFORCED
ALTER TABLE uc DROP COLUMN extra, DROP CONSTRAINT late
TRUNCATE up
SELECT * FROM uc

-- It still depends on its parent
DROP TABLE up
ALTER TABLE up DROP CONSTRAINT up_code_key
ALTER TABLE up ALTER code TYPE TEXT
ALTER TABLE uc ADD FOREIGN KEY (id) REFERENCES uc (code) NOT ENFORCED
ALTER TABLE up ALTER id TYPE BIGINT
ALTER TABLE uc ALTER id TYPE SMALLINT, ALTER p TYPE SMALLINT
ALTER TABLE uc RENAME CONSTRAINT uc_p_fkey TO by_id
ALTER TABLE up RENAME id TO no
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f' AND conrelid = 'uc'::regclass

-- Turned on and off
ALTER TABLE uc ALTER CONSTRAINT by_id ENFORCED
INSERT INTO up VALUES (1, 10), (2, 20), (8, 80)
ALTER TABLE uc ALTER CONSTRAINT by_id ENFORCED
ALTER TABLE uc ALTER CONSTRAINT by_id ENFORCED
SELECT conname, conenforced, convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f' AND conrelid = 'uc'::regclass
INSERT INTO uc VALUES (5, 5, 50)
DELETE FROM up WHERE no = 1
SELECT * FROM uc
ALTER TABLE uc ALTER CONSTRAINT by_id NOT ENFORCED, ALTER CONSTRAINT by_code NOT ENFORCED
SELECT conname, conenforced, convalidated FROM pg_constraint WHERE contype = 'f' AND conrelid = 'uc'::regclass
DELETE FROM up WHERE no = 2
SELECT * FROM uc
ALTER TABLE uc ADD CONSTRAINT tolerant FOREIGN KEY (id) REFERENCES up ENFORCED NOT VALID
ALTER TABLE uc ALTER CONSTRAINT tolerant ENFORCED
SELECT conenforced, convalidated FROM pg_constraint WHERE conname = 'tolerant'
ALTER TABLE uc ALTER CONSTRAINT absent ENFORCED
ALTER TABLE uc ALTER CONSTRAINT uc_pkey NOT ENFORCED
ALTER TABLE up ALTER CONSTRAINT up_code_key ENFORCED
DROP TABLE up CASCADE
SELECT count(*) FROM pg_constraint WHERE contype = 'f' AND conrelid = 'uc'::regclass

-- Checks
CREATE TABLE uk (a INT CONSTRAINT loose CHECK (a > 0) NOT ENFORCED, b INT, CONSTRAINT firm CHECK (b > 0) ENFORCED)
INSERT INTO uk VALUES (-1, 1)
INSERT INTO uk VALUES (1, -1)
ALTER TABLE uk ADD CONSTRAINT later CHECK (b > 5) NOT ENFORCED
ALTER TABLE uk ALTER a TYPE BIGINT
ALTER TABLE uk VALIDATE CONSTRAINT loose
ALTER TABLE uk ALTER CONSTRAINT loose ENFORCED
CREATE TABLE uk2 (LIKE uk INCLUDING CONSTRAINTS)
INSERT INTO uk2 VALUES (-1, 1)
SELECT conname, conenforced, convalidated, pg_get_constraintdef(oid) LIKE '% NOT ENFORCED' FROM pg_constraint WHERE conrelid IN ('uk'::regclass, 'uk2'::regclass)

-- Where the words do not belong
ALTER TABLE uk ADD UNIQUE (a) NOT ENFORCED
ALTER TABLE uk ADD PRIMARY KEY (a) ENFORCED
ALTER TABLE uk ADD CHECK (a > 0) ENFORCED NOT ENFORCED
ALTER TABLE uk ADD CHECK (a > 0) DEFERRABLE
