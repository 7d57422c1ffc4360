-- Each line gives the same names, types, rows, count or SQLSTATE here and in PostgreSQL.
create table stock (item varchar(8), bin int default 1, count int not null default 1, price decimal(6,2) default 9.99, note text default 'it''s', primary key (bin, item))
create table sales (id bigint primary key, item text, paid boolean default true, at timestamptz, weight float8, day date default '2027-01-05')

-- ON CONFLICT and RETURNING
insert into stock (item) values ('nut'), ('bolt') returning *
insert into stock (item, count) values ('nut', 5), ('pin', 6), ('pin', 7) on conflict do nothing returning item, count * 2 as twice
insert into stock (item, count) values ('nut', 5) on conflict (item, bin) do nothing
insert into stock (item, count) values ('nut', 5), ('cog', 2) on conflict (bin, item) do update set count = stock.count + excluded.count, note = default
insert into stock as s (item, count) values ('nut', 9), ('pin', 1), ('peg', 3) on conflict on constraint stock_pkey do update set count = excluded.count, item = excluded.item where excluded.count > s.count returning s.item, count
insert into stock (item, price) select 'n' || i, i from generate_series(1, 3) i on conflict (bin, item) do update set price = 0 returning price
insert into stock select * from stock where price < 3 on conflict (bin, item) do update set price = (select max(price) from stock) returning item, (select count(*) from stock)
insert into stock (item) values ('nut'), ('nut') on conflict (bin, item) do update set count = 0
insert into stock (item) values ('nut') on conflict (bin, item) do update set count = null
insert into stock (item) values ('nut') on conflict (bin, item) do update set count = count + 1
insert into stock (item) values ('nut') on conflict (item) do nothing
insert into stock (item) values ('nut') on conflict do update set count = 1
insert into stock (item) values ('nut') on conflict on constraint other do nothing
insert into stock (item) values ('nut') returning item
update stock s set count = count + 1 where item like 'p%' returning s.*, 'x' as mark
update stock set count = 0 where false returning item
update stock set count = 0 returning count(*)
update stock set count = 0 returning 1 / count
delete from stock where bin = 1 and item = 'cog' returning price, note
delete from stock returning item from stock
begin
insert into stock (item) values ('new')
insert into stock (item) values ('new') on conflict (bin, item) do update set count = stock.count + 1 returning count
insert into stock (item) values ('new') on conflict do nothing
commit
select * from stock

-- Arrays
insert into sales (id, item, weight) values (1, 'nut', 0), (2, 'a "b"', '-0'), (3, null, 'NaN'), (4, '', 2.5)
select id from sales where id = any ('{1,3,3,9,NULL}')
select id, id = any (array[1, null]), id <> all ('{}'::int[]), id > all (array[1, 2]), id < any (null::int[]), null::int = any ('{}') from sales
select id from sales where id = any (array[1.0, 2.5]) or weight = any ('{-0,NaN}'::float8[])
select item from stock where bin = any (array[1, 5000000000]) and item = any (array['nut', 'much too long'])
select array[item, 'null', null, 'a\b'], array[id], (array[id, 7])[id - 1], item = any (array[item, 'x']) from sales
select '{ a b , "c\"d" ,null, "NULL",e\,f}'::text[], array[]::int[], array['1', '2']::int[], '{1,2}'::int2[]::text[], array[true], array['\x00ff'::bytea]
select '{1,'::int[]
select '{1,,2}'::int[]
select cardinality(array[1, null]), array_length('{}'::int[], 1), array_upper(array[4, 5], 1), array_to_string(array[1, null, 3], '+'), array[1] || 2 || array[3]
select array(select item from sales order by id desc), array(select id from sales where false)
select id, array(select s.id from sales s where s.id < sales.id order by 1 desc) from sales
select id, array(select s.id from sales s where s.id % 2 = sales.id % 2 order by 1 desc) from sales
select a, rank() over (order by a) from (values ('{-1}'::int[]), ('{}'), ('{1,NULL}'), ('{1,2}'), ('{1}')) v (a)
select * from unnest(array[1.5, 2], array['a']) u (n, t)
select x from unnest('{b,a}'::text[]) x
select 1 = any (1)
select (1)[1]
delete from sales where id = any ('{4,5}')

-- Views
create view cheap (name) as select item, price from stock where price < 5
create view everything as select * from sales
create view above as select * from cheap
select * from cheap c join everything e on c.price > e.id
create view cheap as select 1
create view sales as select 1
create table cheap (k int primary key)
create view twice as select 1 as a, 2 as a
create view missing as select * from nowhere
create or replace view cheap as select item from stock
create or replace view cheap as select item as name, price, count from stock
select * from above
alter table sales add column extra int
alter table sales rename column item to article
select * from everything
select item from everything where id = 1
alter table sales drop column weight
alter table sales drop column extra
drop table sales
drop view cheap
drop view sales
drop view nowhere
drop view if exists nowhere

-- Catalogs
select table_name::text, table_type::text from information_schema.tables where table_name in ('stock', 'cheap')
select table_name::text, column_name::text, ordinal_position::int, column_default::text, is_nullable::text, data_type::text, character_maximum_length::int, numeric_precision::int, numeric_scale::int, udt_name::text from information_schema.columns where table_name in ('stock', 'sales', 'cheap')
select constraint_name::text, column_name::text, ordinal_position::int from information_schema.key_column_usage where table_name = 'stock'
select attname::text, format_type(atttypid, atttypmod), atttypid::regtype::text from pg_attribute where attrelid = 'stock'::regclass and attnum > 0
select indexdef from pg_indexes where tablename = 'stock'
select to_regclass('nowhere') is null, 'public.stock'::regclass::text, quote_ident('Order'), pg_size_pretty(20000::bigint)
select 'nowhere'::regclass
drop view cheap cascade
select * from above

-- A view depends on the columns that it names, and CASCADE drops it.
CREATE TABLE base (id INT PRIMARY KEY, spare TEXT, shown TEXT, tested INT, joined INT, hidden INT, idle INT)
CREATE TABLE side (joined INT PRIMARY KEY, starred TEXT)
INSERT INTO base VALUES (1, 'x', 'a', 1, 5, 0, 0), (2, 'y', 'b', 0, 5, 0, 0)
INSERT INTO side VALUES (5, 'five')
CREATE VIEW picked AS SELECT k, c FROM base AS b (k, s, c) WHERE tested > 0
CREATE VIEW paired AS SELECT id, side.* FROM base JOIN side USING (joined)
CREATE VIEW nested AS SELECT id FROM (SELECT id, hidden FROM base) AS inside
CREATE VIEW above AS SELECT c FROM picked
ALTER TABLE base DROP COLUMN spare
ALTER TABLE base DROP COLUMN idle RESTRICT
TABLE picked
TABLE above
TABLE paired
ALTER TABLE base DROP COLUMN shown
ALTER TABLE base DROP COLUMN tested
ALTER TABLE base DROP COLUMN joined
ALTER TABLE base DROP COLUMN hidden
ALTER TABLE side DROP COLUMN starred
ALTER TABLE base DROP COLUMN absent CASCADE
ALTER TABLE base DROP COLUMN tested CASCADE
TABLE picked
TABLE above
TABLE nested
CREATE VIEW middle AS SELECT id FROM base
CREATE VIEW summit AS SELECT id FROM middle
CREATE VIEW beyond AS SELECT id FROM nested
CREATE OR REPLACE VIEW middle AS SELECT joined AS id FROM side
DROP TABLE base RESTRICT
DROP TABLE base CASCADE
TABLE nested
TABLE beyond
TABLE paired
TABLE summit
DROP TABLE side CASCADE
TABLE summit
select quote_ident('numeric'), quote_ident('between'), quote_ident('value'), quote_ident('left')
delete from sales where id in (with policy as (select 1 as keep) select id from sales order by id desc offset (select keep * 2 from policy)) returning id
-- Only the rows that are written reach RETURNING, and a key that was written cannot come again.
create table loads (id int primary key, kg int, code text default 007, size text default +1.50e1, part text default -.5, n int default 1.5, m bigint default -2.5, o smallint default 1.0)
insert into loads (id, kg) values (1, 50) returning *
insert into loads (id, kg) values (1, 0), (2, 25), (2, 0) on conflict do nothing returning id, 1000 / kg, (select count(*) from loads l where l.kg = loads.kg)
insert into loads (id, kg) values (1, 0), (2, 20) on conflict (id) do update set kg = 100 / excluded.kg where excluded.kg > 0 returning id, 1000 / kg
insert into loads (id, kg) values (1, 60), (1, 50) on conflict (id) do update set kg = excluded.kg where loads.kg <> excluded.kg
insert into loads (id, kg) values (1, 50), (1, 50), (1, 60) on conflict (id) do update set kg = excluded.kg where loads.kg <> excluded.kg
insert into loads (id, kg) values (3, 1), (3, 1) on conflict (id) do update set kg = excluded.kg where false
insert into loads (id, kg) values (4, 0) on conflict do nothing returning 1000 / kg
select * from loads

-- An implied cast is a group's key, as the written one is.
CREATE TABLE weighed (id INT PRIMARY KEY, kg INT, port VARCHAR(9), due DATE)
INSERT INTO weighed VALUES (1, 10, 'ham', '2027-01-05'), (2, 10, 'ham', '2027-01-05')
SELECT kg, kg::numeric, kg * 1.5, kg > 2.5, coalesce(kg, 0.5) + 0.0 FROM weighed GROUP BY GROUPING SETS ((kg), (kg::numeric))
SELECT kg * 1.5, sqrt(kg) FROM weighed GROUP BY kg::numeric, kg::float8
SELECT kg, kg * 1.5::float8, kg * 1.5 FROM weighed GROUP BY GROUPING SETS ((kg), (kg::float8))
SELECT kg, kg + 5000000000, kg < 5000000000, kg % 5000000000, coalesce(kg, 5000000000) FROM weighed GROUP BY GROUPING SETS ((kg), (kg::bigint))
SELECT kg, kg * 1.5 FROM weighed GROUP BY GROUPING SETS ((kg), (kg::numeric(5,1)))
SELECT kg, kg::numeric * 1.5, grouping(kg::numeric * 1.5) FROM weighed GROUP BY GROUPING SETS ((kg), (kg * 1.5))
SELECT kg, kg * 1.5 + 1 FROM weighed GROUP BY GROUPING SETS ((kg), (kg::numeric), (kg * 1.5 + 1))
SELECT port, upper(port), port = 'ham', port || 'x', port LIKE 'h%' FROM weighed GROUP BY GROUPING SETS ((port), (port::text))
SELECT due, due + INTERVAL '1 hour', due < TIMESTAMP '2028-01-01', due - TIMESTAMP '2027-01-01' FROM weighed GROUP BY GROUPING SETS ((due), (due::timestamp))
SELECT count(*) FROM weighed GROUP BY ROLLUP (kg, kg::numeric) HAVING kg * 1.5 > 0

-- The names of indexes fit, and an interval can be printed.
CREATE TABLE customs_declaration_lines_of_the_ports_of_entry_and_the_zönes (id INT PRIMARY KEY, consignee_référence_of_the_importer TEXT, b TEXT)
CREATE INDEX ON customs_declaration_lines_of_the_ports_of_entry_and_the_zönes (consignee_référence_of_the_importer, b)
CREATE INDEX ON customs_declaration_lines_of_the_ports_of_entry_and_the_zönes (consignee_référence_of_the_importer, b)
CREATE INDEX ON customs_declaration_lines_of_the_ports_of_entry_and_the_zönes (b)
SELECT indexname::text FROM pg_indexes WHERE tablename LIKE 'customs_declaration%'
SELECT to_char(span, 'YYYY MM DD HH24:MI:SS.MS US FMHH24 FMDD') FROM (VALUES (INTERVAL '8 hours 15 minutes'), ('14 months 3 days 100:02:03.0045'), ('-14 months -3 days -05:02:03.0045')) v (span)
