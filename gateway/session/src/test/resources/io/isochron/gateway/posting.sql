-- Changes that read other tables. Each line runs here and in PostgreSQL, and the answers must agree.
CREATE TABLE ship (id INT PRIMARY KEY, charge NUMERIC(8,2) NOT NULL DEFAULT 1 CHECK (charge >= 0), note VARCHAR(6))
CREATE TABLE adj (n INT PRIMARY KEY, id INT, extra NUMERIC(8,2))
INSERT INTO ship SELECT g, g * 10, 'n' || g FROM generate_series(1, 8) g
INSERT INTO adj VALUES (1, 1, 5), (2, 2, NULL), (3, 3, -30), (4, 20, 7), (5, NULL, 1), (6, 4, 2), (7, 4, 2)

-- UPDATE with FROM, and DELETE with USING
UPDATE ship SET charge = charge + a.extra FROM adj a WHERE a.id = ship.id
UPDATE ship SET charge = charge + a.extra FROM adj a WHERE a.id = ship.id AND extra IS DISTINCT FROM NULL
TABLE ship
UPDATE ship s SET note = CASE WHEN extra IS DISTINCT FROM 5 THEN 'odd' ELSE substring(note FROM 2) END FROM adj WHERE n < 4 AND adj.id = s.id RETURNING *
UPDATE ship SET note = (charge IS NOT DISTINCT FROM 20)::text WHERE id < 3 RETURNING note
UPDATE ship SET charge = old.charge + 1 FROM ship old WHERE old.id = ship.id - 1 RETURNING ship.id, old.charge, ship.charge
UPDATE ship SET note = v.note FROM (VALUES (1, 'a'), (2, 'b'), (99, 'c')) v (id, note) WHERE ship.id = v.id
UPDATE ship SET note = b.note FROM adj a LEFT JOIN ship b ON b.id = a.id + 1, generate_series(1, 3) g WHERE ship.id = a.n AND g = 2
UPDATE ship SET id = ship.id + 100 FROM adj WHERE adj.id = ship.id AND n = 1
UPDATE ship SET note = 'x' FROM adj WHERE id = 1
UPDATE ship SET note = 'x' FROM ship
UPDATE ship SET note = 'x' WHERE id = 1 FROM adj
UPDATE ship SET note = 'x' FROM adj LIMIT 1
UPDATE ship SET charge = sum(extra) FROM adj
UPDATE ship SET charge = charge + 1 FROM adj
UPDATE ship SET charge = 0 FROM adj WHERE false
TABLE ship
DELETE FROM ship USING adj WHERE adj.id = ship.id AND extra = 2 RETURNING ship.id, extra
DELETE FROM ship s USING adj a JOIN adj b USING (n) WHERE s.id = 8 AND b.n > 100
DELETE FROM ship s USING adj a, adj b WHERE s.id = 8
TABLE ship

-- WITH before a change
WITH adj AS (SELECT 2 AS id) UPDATE ship SET note = 'with' WHERE id IN (SELECT id FROM adj) RETURNING (SELECT count(*) FROM adj)
WITH a (k) AS (SELECT 40), b AS (SELECT k + 1 AS k FROM a) INSERT INTO ship (id) SELECT k FROM a UNION ALL TABLE b
WITH adj AS (SELECT 3 AS k) INSERT INTO ship VALUES (40, (SELECT k FROM adj)) ON CONFLICT (id) DO UPDATE SET charge = (SELECT count(*) FROM adj) + excluded.charge
WITH RECURSIVE r AS (SELECT 41 AS k UNION ALL SELECT k + 1 FROM r WHERE k < 45) DELETE FROM ship USING r WHERE id = k
WITH unused AS (SELECT nothing FROM adj) DELETE FROM ship
TABLE ship

-- MERGE
MERGE INTO ship s USING adj a ON a.id = s.id WHEN MATCHED AND extra IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET charge = abs(extra) WHEN NOT MATCHED AND n = 4 THEN INSERT VALUES (a.id, extra)
TABLE ship
MERGE INTO ship s USING adj a ON a.id = s.id WHEN NOT MATCHED AND n > 5 THEN INSERT (id) VALUES (a.id)
MERGE INTO ship s USING adj a ON a.id = s.id WHEN NOT MATCHED AND n = 5 THEN INSERT (id) VALUES (a.id)
MERGE INTO ship AS s USING adj a ON a.id = s.id WHEN NOT MATCHED AND n <> 6 THEN DO NOTHING WHEN NOT MATCHED BY TARGET THEN INSERT (note, id, charge) VALUES ('new', id, DEFAULT)
MERGE INTO ship s USING adj a ON a.id = s.id WHEN MATCHED THEN UPDATE SET note = 'twice'
MERGE INTO ship s USING adj a ON a.id = s.id WHEN MATCHED AND n = 6 THEN DELETE WHEN MATCHED AND n = 7 THEN UPDATE SET note = 'twice'
MERGE INTO ship s USING adj a ON a.id = s.id WHEN MATCHED AND CASE WHEN n = 7 THEN false ELSE true END THEN UPDATE SET id = a.id, note = CASE WHEN n > 4 THEN 'late' END
MERGE INTO ship USING (SELECT 3 AS k) q ON k = id WHEN MATCHED THEN UPDATE SET charge = -1
MERGE INTO ship USING (SELECT 3 AS k) q ON k = id WHEN MATCHED THEN UPDATE SET note = 'too ' || 'long' || k
MERGE INTO ship USING (VALUES (3), (60)) q (k) ON k = id WHEN MATCHED THEN UPDATE SET charge = 57 / (60 - k) WHEN NOT MATCHED THEN INSERT VALUES (k, 114 / (k - 3))
MERGE INTO ship USING adj a JOIN adj b ON b.n = a.n + 1 ON ship.id = b.n WHEN MATCHED AND EXISTS (SELECT 1 FROM adj WHERE adj.id = ship.id) THEN UPDATE SET charge = (SELECT max(n) FROM adj WHERE n <= a.n)
TABLE ship
MERGE INTO ship USING adj ON n = ship.id WHEN MATCHED THEN DO NOTHING
MERGE INTO ship USING adj ON n = ship.id WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING
MERGE INTO ship USING adj ON n = ship.id WHEN NOT MATCHED THEN INSERT VALUES (n, charge)
MERGE INTO ship USING adj ON n = ship.id WHEN NOT MATCHED THEN INSERT (id, note) VALUES (n)
MERGE INTO ship USING adj ON n = ship.id WHEN NOT MATCHED THEN INSERT VALUES (1), (2)
MERGE INTO ship USING adj ON n = ship.id WHEN NOT MATCHED THEN DELETE
MERGE INTO ship USING adj ON n = ship.id WHEN MATCHED THEN UPDATE SET note = 'x' WHERE n = 1
MERGE INTO ship USING adj ON n = ship.id
MERGE INTO ship USING ship ON true WHEN MATCHED THEN DELETE
BEGIN
DELETE FROM ship WHERE id = 3
INSERT INTO ship VALUES (1)
WITH w AS (SELECT n FROM adj WHERE n < 6) MERGE INTO ship USING w ON n = id WHEN NOT MATCHED BY SOURCE AND id > 30 THEN DELETE WHEN NOT MATCHED BY SOURCE THEN UPDATE SET note = 'left' WHEN MATCHED THEN UPDATE SET note = 'both' WHEN NOT MATCHED THEN INSERT VALUES (n, n, 'right')
COMMIT
TABLE ship
MERGE INTO ship USING (SELECT 1 AS k WHERE false) q ON k = id WHEN NOT MATCHED BY SOURCE AND id > 6 THEN DELETE
MERGE INTO ship USING generate_series(1, 20000) g ON g = id WHEN MATCHED AND g % 2 = 0 THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (g, g % 7)
MERGE INTO ship USING generate_series(1, 30000) g ON g = id WHEN MATCHED AND g % 3 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET charge = charge + 1 WHEN NOT MATCHED THEN INSERT VALUES (g)
SELECT count(*), sum(id), sum(charge) FROM ship

-- MERGE under constraints and computed defaults
CREATE TABLE port (id INT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code TEXT UNIQUE)
CREATE TABLE call (port INT REFERENCES port ON DELETE CASCADE, day INT)
MERGE INTO port USING (VALUES ('HAM')) v (c) ON c = code WHEN NOT MATCHED THEN INSERT (code) VALUES (c)
MERGE INTO port USING (VALUES ('HAM'), ('RTM')) v (c) ON c = code WHEN MATCHED THEN UPDATE SET code = c WHEN NOT MATCHED THEN INSERT VALUES (DEFAULT, c)
MERGE INTO port USING (VALUES ('ANR')) v (c) ON c = code WHEN NOT MATCHED THEN INSERT VALUES (9, c)
MERGE INTO port USING (VALUES ('ANR')) v (c) ON c = code WHEN NOT MATCHED THEN INSERT OVERRIDING SYSTEM VALUE VALUES (9, c)
MERGE INTO port USING (VALUES ('ANR')) v (c) ON c = code WHEN MATCHED THEN UPDATE SET code = 'HAM'
MERGE INTO call USING port p ON p.id = call.port WHEN NOT MATCHED THEN INSERT VALUES (p.id, 1)
MERGE INTO call USING port p ON p.id = call.port WHEN MATCHED THEN UPDATE SET port = 77
MERGE INTO port USING (VALUES ('HAM')) v (c) ON c = code WHEN MATCHED THEN DELETE
TABLE port
TABLE call

-- CREATE TABLE AS
CREATE TABLE work AS SELECT id, sum(extra) AS extras, count(*), 'x' AS mark, NULL AS nothing, avg(n) > 2 AS late FROM adj GROUP BY id
TABLE work
CREATE TABLE work AS SELECT 1
CREATE TABLE IF NOT EXISTS work AS SELECT 1
CREATE TABLE named (a, b) AS VALUES (1, 'p', 2.5), (1, 'p', 2.5) WITH DATA
SELECT a, b, column3 FROM named
CREATE TABLE shaped AS TABLE ship WITH NO DATA
INSERT INTO shaped VALUES (NULL, 1.005, 'fits')
INSERT INTO shaped (note) VALUES ('too long')
TABLE shaped
CREATE TABLE top AS WITH data AS (SELECT id FROM ship) SELECT * FROM data ORDER BY id DESC LIMIT 3
TABLE top
CREATE TABLE failed AS SELECT 1 / (n - 3) FROM adj
TABLE failed
CREATE TABLE twice AS SELECT n, n FROM adj
CREATE TABLE wide (a, b) AS SELECT 1
