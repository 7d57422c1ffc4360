CREATE TABLE leftover (id INT PRIMARY KEY);
ALTER TABLE invoice ADD COLUMN leftover INT;
UPDATE invoice SET currency = 'XXX';
INSERT INTO leftover VALUES (1), (1);
