with recursive x as (select 1) select * from x
with x as (delete from stock returning *) select 1
with x as (select 'a' as item) insert into stock select * from x
select * from t, lateral (select t.a) x
select * from t for update
select * into copied from t
select * from t tablesample system (10)
select array[1.5]
select '{{1}}'::int[]
select (1, 2)
select t from t
select 'a' similar to 'a'
select '{}'::jsonb
select 1::real
select 'a'::char(2)
select time '12:00'
select x'ff'
select @ -1
select string_agg(label, ',' order by id) from t
select percentile_cont(0.5) within group (order by a) from t
select a from t group by rollup (a)
select a from t group by grouping sets ((a), ())
select (select sum(t.a)) from t
select sum(a) over (order by a range 1 preceding) from t
select sum(a) over (order by a groups 1 preceding) from t
select sum(a) over (rows 1 preceding exclude current row) from t
select id from t order by a fetch first 1 row with ties
select id from t order by id using <
select generate_series(1, 2)
select from t
select * from (t join u using (id)) x
select * from t, generate_series(1, t.b)
select (array[1])[1:2]
select array[array[1]]
update stock set item = item || 'x'
update stock set count = t.a from t
update stock set (count, note) = (1, 'x')
delete from stock using t
savepoint s
set transaction isolation level serializable
create index on t (a)
create materialized view w as select 1
create table x (a int primary key, b int unique)
create table x (a int primary key, b int check (b > 0))
create table x (a int primary key, b timestamptz default now())
create table x (a int primary key, b int default 1 + 1)
create table x (a int primary key, b numeric)
create table x (a double precision primary key)
alter table t alter column a type bigint
alter table t rename to other
