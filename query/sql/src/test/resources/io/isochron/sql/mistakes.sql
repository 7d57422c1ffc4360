selec 1
select 1 +
select (1
select 1)
select 'open
select "open
select 1 /* open
select ""
select 1 from
select * from t where
select id from t order id
select a b c from t
select *
select E'\xff'
select E'\u12'
select default
select nothing from t
select t.nothing from t
select x.a from t
select t.a from t x
select * from nothing
select a from t, u
select * from t, t
select * from t join u
select * from t join u using (b)
select * from t, u join v on v.a = t.a
select * from t x (a, b, c, d, e, f, g)
select c from (select a as c, b as c from t) x
select a as c, b as c from t order by c
select a from t order by 2
select a from t order by 'a'
select a from t group by 0
select distinct a from t order by b
select a, count(*) from t
select a from t group by b
select a + 1 from t group by a + 2
select (select t.a) from t group by b
select b from t group by b order by a
select 1 from t where count(*) > 1
select count(*) from t group by 1
select sum(count(*)) from t
select 1 from t where row_number() over () = 1
select sum(a) over w from t
select sum(a) over (rows between 1 following and current row) from t
select abs(a) filter (where true) from t
select 1 from t where a
select 1 from t where status = 1
select 1 from t where id = 'x'
select 1 from t where false and id = '99999999999999999999'
select case when true then 1 else status end from t
select day::int from u
select 1::nothing
select nothing(1)
select 1 / 0
select 1e999999
select 1 union select 1, 2
select 1 union select true
values (1), (1, 2)
select (select 1, 2)
select (select a from t)
select 1 in (select 1, 2)
select (1, 2) = (1, 2, 3)
select 1 limit -1
with x as (select 1), x as (select 2) select 1
with x as (select nothing) select 1
insert into nothing values (1)
insert into stock (nothing) values (1)
insert into stock (item, item) values ('a', 'b')
insert into stock (item) values ('a', 1)
insert into stock (item, count) values ('a')
insert into stock values ('a'), ('b', 1)
insert into stock values ('much too long')
insert into stock values ('a', 'x')
insert into stock values ('a', true)
insert into stock values ('a', 3000000000)
insert into stock values ('a', 1, 10000)
insert into stock values ('a', count)
update stock set nothing = 1
update stock set count = 1, count = 2
update stock set count = note
update stock set count = max(count)
delete from stock where nothing
create table x (a int primary key, a int)
create table x (a int primary key, b int primary key)
create table x (a int, primary key (b))
create table x (a nothing primary key)
create table x (a varchar(0) primary key)
(select a from t order by id) order by a
select distinct on (a) id from t order by b, a
select distinct on (a) b from t group by b
select nowhere.t.* from t
select nowhere.t.id from t
select public.x.id from t x
select * from generate_series(1, 2, interval '1 day')
select to_date('2027-02-30', 'YYYY-MM-DD')
select to_date('soon', 'YYYY-MM-DD')
select grouping(a) from t group by b
select a from t group by rollup (id)
select string_agg(distinct label, ',' order by id) from t
select percentile_cont(2) within group (order by a) from t
select (a > 5 and b > 1) and count(*) > 0 from t group by a > 5 and b > 1
select id, (select sum(100 / (t.a - 20)) from t where t.id = u.id) from u
select id, (select count(*) from t where t.id = u.id and 100 / (t.a - 20) < 0) from u
select sum(id) over (order by id rows 1 following) from t
select sum(id) over (order by id rows unbounded following) from t
select 'a{1' ~ 'a{1'
select id from u where at not in ('2026-01-31 00:00+00', '2026-02-30 00:00+00')
select id from u where id < 0 and at = '2026-02-30 00:00+00'
select id from t where id = 1 or a > (select id from u)
select id from t where a > (select 1000 / count(*) from u where id < 0)
select id, case when b = 3 then (select count(*) from u where u.reference = 4 / (t.b - 3)) end from t
select id, case when id = 2 then (select count(*) from u where 10 / (u.id - 1) = t.id) end from t
select id, id <> 4 or exists (select 1 from u where u.reference = t.id and 10 / (u.a - 20) < 0) from t
delete from t where id > 5 returning information_schema._pg_expandarray(array[id])
select sum(id) over (w order by id) from t window w as (rows 1 following)
select label from t group by rollup (id)
select label from t group by grouping sets ((id, a), (a))
with recursive x (n) as (select n from x) select * from x
with recursive x (n) as (select n from x union all select 1) select * from x
with recursive x (n) as (select 1 union all select a.n from x a, x b) select * from x
with recursive x (n) as (select 1 union all select (select n from x)) select * from x
with recursive x (n) as (select 1 union all select n from t left join x on n = id) select * from x
with recursive x (n) as (select 1 union all select max(n) from x) select * from x
with recursive x (n) as (select 1 union all select n + 0.5 from x) select * from x
with recursive x (n) as (select 1 union all select n, n from x) select * from x
with recursive x (n) as (select 1 union all select n from x limit 3) select * from x
with recursive x (n) as (select 3 union all select 6 / (n - 2) - 4 from x) select * from x
select * from t, (select t.a) x
select * from t right join lateral (select t.a) x on true
select * from t, lateral u
select sum(a) over (order by a, b range 1 preceding) from t
select sum(a) over (order by a range 1.5 preceding) from t
select sum(a) over (order by label range 1 preceding) from t
select sum(a) over (order by day range interval '-1 day' preceding) from u
select width_bucket(1.0, 2, 2, 3)
select power(-2.0, 0.5)
select (select label from t where t.a = u.a) from u
select (select 12 / (id - 3) from t where t.id = u.id) from u
update stock set (count, note) = (1, 'x', 2)
update stock set (count, note, price) = (1, 'x')
update stock set (count, count) = (1, 2)
update stock set (count, nothing) = (1, 2)
update stock set (count) = (1)
update stock set () = (1)
