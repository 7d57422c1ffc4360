with x as (delete from stock returning *) select 1
select * from (select * from t for update) u
select * from t for update skip locked
select * into copied from t
select '{{1}}'::int[]
select (1, 2)
select t from t
select 'a' similar to 'a'
select '$.a'::jsonpath
select time with time zone '12:00'
select x'ff'
select @ -1
select (select sum(t.a)) from t
select sum(a) over (order by a groups 1 preceding) from t
select sum(a) over (rows 1 preceding exclude current row) from t
select id from t order by a fetch first 1 row with ties
select id from t order by id using <
select from t
select * from (t join u using (id)) x
select 1 from t join u join v on u.a = v.a on t.a = u.a
select 1 from t left join u cross join v on t.a = u.a
select 1 from t left join u natural left join v using (id)
select at at time zone interval '2 hours' from u
select timezone(interval '2 hours', at::timestamp) from u
select (array[1])[1:2]
select array[array[1]]
update stock set (count, note) = (select 1, 'x')
declare c scroll cursor for select 1
set transaction isolation level serializable
create table x (a interval primary key)
create table x (a double precision primary key)
create type pair as (a int, b int)
select date '2027-01-01' + '3'::interval day
select cast('3' as interval hour to minute)
select 'HAM-RTM' like any (array['HAM%', 'ANR%'])
select 'a' !~ all (array['b'])
select g from generate_series(1, 2) g group by g having exists (select 1 from generate_series(2, 2) h where h = max(g))
select substring('abc' from '%#"b#"%' for '#')
select substring('abc' for 1 from 2)
select substring('abcd' from '(a|ab)(c|bcd)')
select regexp_replace('aa', 'a+?', '')
select 'a' is normalized
select sum(a) over (order by a rows (1 + 1) preceding) from t
select mode() within group (order by a) from t
select percentile_cont(array[0.5]::float8[]) within group (order by a) from t
select to_char(1.5, 'RN')
select to_date('2027 5', 'YYYY DDD')
select format('%s', 1)
select unnest(array_agg(a)) from t
select id = any (array[1, 3])::int from t
select id = any (select id from u)::int from t
select operator(pg_catalog.-) 2 + 3
with recursive x (n) as (select 1 union all select n + 1 from x where n < 3) search depth first by n set s select n from x
with recursive x (n) as (select 1 union all select n + 1 from x where n < 3) cycle n set c using p select n from x
