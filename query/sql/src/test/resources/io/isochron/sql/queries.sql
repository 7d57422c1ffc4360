-- Lexing
SELECT ID, "a", T.Status FROM T /* a /* nested */ comment */ WHERE id != 2 -- to the end
select E'a\tb\x41\101\u00e9\'\\', 'a\b', $$it's$$, $x$a$$b$x$, e'\ud83d\ude00'
select 1 as "Mixed ""Case""", 2 as select, 3 as from, 4 value, 5 as "*"
select value, status, label, reference, delta, day, at, zone, line, data from t, u, v where t.id = 1 and u.id = 1
select id from t where a=-7 or a>=+20
select 2147483647, 2147483648, -2147483648, -9223372036854775808, 9223372036854775808, 1.50, .5, 5., 1e3, 1.5e-3
select null, true, false, 'text'
-- Precedence
select 1 + 2 * 3, 7 % 4 * 2, 2 * 7 % 4, -2 ^ 2, 2 ^ 3 ^ 2, 2 * 3 ^ 2, 1 + 2 || '3', 'a' || 1 + 2, 1 << 2 + 1, 6 & 3 | 8
select -a::text::int, - -a, a + 1 is null, a = 10 is not true, not a = 10 or b = 1 and a = 20 from t
select a is distinct from b + 17, a is not distinct from null, a isnull, a notnull, (a > 5) is unknown from t
select id from t where status like 'o%' and a > 10 or label ilike 'IT%' or label not like '_' and id = 6
select id from t where status || 'x' like '%dx' and not a between 1 and 10
select id, a between symmetric 15 and 5, a not between b and 10 from t
select label ~ '^[a-z]', label !~* 'IT', 'a%' like 'a!%' escape '!', status operator(pg_catalog.~) 'p' from t
-- Names and types of columns
select id::int, cast(a as bigint), '1'::int, 1::numeric(5,2), (a + 1)::text, 'abc'::varchar(2), null::double precision from t
select date '2027-01-05', timestamp '2027-01-05 12:00', timestamp with time zone '2027-01-05 12:00+01', interval '1 day 2 hours'
select case when a > 5 then 1 end, case a when 10 then 'x' else status end, (select max(a) from u), exists (select 1) from t
select coalesce(a, b, 0), nullif(a, 20), greatest(a, value), least(a, b), abs(a), pg_catalog.upper(status) from t
select extract(year from day), day + interval '3' month, day - 1, at at time zone 'Europe/Paris', date_trunc('day', at) from u
select substring(status from 2 for 2), substring(status for 2), substring(status from 3), substring(status, 2, 1), position('p' in status) from t
select trim(' a '), trim(both 'x' from 'xax'), trim(leading from ' a '), trim(trailing 'x' || 'y' from 'xaxy'), left(status, 2), right(status, 1) from t
select value * 2, value / 3, value + a, a / 3, round(value, 1), -value from t
select current_date = now()::date, current_timestamp = now(), label collate "C" from t
-- Keys
select * from t where id = 4
select label, id, id from public.t where 4 = id limit 1
select generate_series(1, 2), generate_series(9, 1, -4), generate_series(3, 2) order by 2
select * from unnest(array[5, null, 3]) with ordinality u (x, n) order by n
select quote_literal(E'a''b\\c')
select id from t where id in (1, 3, 3, 99, null)
select id from t where id = '2' or id = 5.0 or id = 6.5
select * from u where id = 4294967297
select line from v where zone = '00000000-0000-0000-0000-000000000001'
select a from v where (zone, line) in (('00000000-0000-0000-0000-000000000001', 2), ('ffffffff-0000-0000-0000-000000000002', 1))
select line from v where (zone, line) > ('00000000-0000-0000-0000-000000000001', 1) order by zone, line
select id, (a, b) < (20, 2), (a, b) >= (20, 1), (a, b) <> (20, 1), (a, b) is distinct from (20, null) from t
-- Groups
select count(*), count(a), count(distinct a), sum(a), sum(id), avg(a), sum(value), min(label), max(status) from t
select count(*), sum(a) from t where false
select status, count(*) filter (where a > 5), sum(value) from t group by status having count(*) > 1
select a + 1, (a + 1) * 2, sum(b) from t group by a + 1
select (a + 1) * b from t group by a + 1, (a + 1) * b
select a % 2 as odd, count(*) from t group by odd
select upper(status), count(*) from t group by 1 order by 2 desc, 1
select min(a) as b from t group by b
select * from t group by id
select t.*, count(u.id) from t left join u on u.reference = t.id group by t.id
select 1 from t having count(*) > 2
select 'x' from t having true
select 'x' as c, count(*) from t group by c
select a, b from t group by (a, b)
select count(*) from t group by ()
select distinct status from t order by status desc nulls last
select distinct a % 2, 'k' from t order by a % 2
select distinct on (status) status, id from t order by status desc, value desc nulls last
select distinct on (1, b % 2) a > 9 as big, * from t order by b % 2, big, id
select distinct on (a) (a) from t
select distinct on (count(*)) count(*), status from t group by status order by 1, 2
select (select distinct on (a) id from u where a = 10)
-- Order and limits
select a as b from t order by b + 1, id
select a as b from t order by b, id
select id from t order by a desc, b nulls first, id
select status from t group by status order by sum(a) desc, status
select id from t order by id limit 2 offset 1
select id from t order by id offset 4 rows fetch first row only
select id from t order by id desc offset 1 limit all
select id from t order by id fetch next 2 rows only
select id from t order by id limit null
select id from t order by id limit '2'
select id from t order by id limit 1 + 1 offset 2::bigint
(select id, a from t limit 3) order by a desc, id
select * from (select id from t order by id limit (select count(*) from u) - 1) x
select * from (select id from t order by id desc limit 3) x where id < 6
-- Joins
select * from t join u on u.reference = t.id
select * from t left join u on u.a = t.a and t.b = 1 and u.id > 1 where u.id is null
select * from t right outer join u on u.a = t.a and u.id < 3
select * from t full join u using (a) full join v using (a)
select * from t natural join u
select id, t.id, u.id from t left join u using (id)
select t.id, u.id, v.line from t, u right join v on v.a = u.a where t.id < 3
select t.id, u.id, v.line from t left join (u join v on v.a = u.a) on u.a = t.a
select count(*) from t cross join u cross join v
select x.id, y.id from t x, t as y where x.a < y.a and (x.b = y.b and x.id = 5 or x.b = y.b and x.id = 6)
select * from (select a as c, b as c from t) x
select p, q, b from t as x (p, q)
select u.id, x.one from u left join (select id, 1 as one from t) x on x.id = u.id
-- Subqueries
select id from t where a in (select a from u)
select id from t where a not in (select a from u)
select id from t where a not in (select a from u where a is not null)
select id, a in (select a from u), a not in (select a from u where false), a > all (select a from u where id = 1) from t
select id from t where (id, a) in (select reference, a from u)
select id from t where exists (select * from u where u.reference = t.id and u.id <> t.b)
select id from t where not exists (select 1 from u where u.a = t.a) or b = 1
select id, (select count(*) from u where u.reference = t.id), (select sum(u.a) + t.b from u where u.reference = t.id) from t
select id, (select day from u where u.id = t.id) from t
select id, (select u.id from u where u.a >= t.a order by u.id limit 1) from t
select id, case when id = 4 then (select u.id from u where u.reference = t.id) end from t
select id from t where value > (select avg(value) from t)
select b from t group by b having count(*) > (select count(*) from u where u.id = t.b)
select b from t group by b having sum(a) in (select a from u)
select id from t order by (select max(u.id) from u where u.a = t.a), id
select t.id, u.id from t left join u on u.a = (select max(v.a) from v where v.line = t.b)
select id from t where exists (select 1 from u where exists (select 1 from v where v.a = t.a and v.a = u.a))
select sum((select max(u.a) from u where u.id = t.b)) from t
-- WITH, set operations and VALUES
with x as (select id, a from t where a > 5), y (n) as materialized (select count(*) from x) select * from x, y
with t as (select id + 1 as id from t) select x.id from t x join t y on y.id = x.id + 1 order by 1 limit 3
select a from t union select a from u order by a desc
select a, 'x' from t union all select null, label from t
select 1 union select '2' union select 2.5
select a from t except select a from u intersect select 10
select a from t intersect all select 20 from u
select * from (select id, a from t union all select id, a from u) x where a = 20
select count(*) from (select id from t union all select id from u) x
values (1, 'a'), (2.5, null) order by 1 desc
select * from (values (1), (2)) x (n) where n > 1
table u
select n * 2 from generate_series(1, 7, 3) n
select * from generate_series(1::bigint, 2), generate_series(3, 4) as g (i)
-- Windows
select id, row_number() over (order by id desc), rank() over (partition by status order by a) from t
select id, sum(a) over (), sum(a) over (order by b), lag(a, 1, 0) over (order by id) from t
select id, sum(a) over (order by id rows between 1 preceding and 1 following), count(*) over (order by id rows 2 preceding) from t
select id, max(a) over w, min(a) over (w order by id range between current row and unbounded following) from t window w as (partition by b)
select status, sum(sum(a)) over (order by status), count(*) filter (where status > 'p') over () from t group by status
select * from (select id, row_number() over (partition by b order by id) as n from t) x where n = 1 and id > 1
select 1 as one where not exists (select 1 from t where a > 100)
select count(*) where false having true
select substring(data from 2), substring(data from 0 for 2) from v
select date_part('second', timestamp '2027-01-05 12:00:01.448244'), date_part('epoch', timestamptz '9999-06-30 11:30:00.25+00')
select case when a > 5 then label else status end, nullif(status, 'open') from t
select count(*) from generate_series(abs(-1), 3)
with page as (select 2 as size) select g from generate_series(1, 10) g order by g limit (select size from page)
with policy as (select 2 as keep, 'x' as why) select id from t order by id desc offset (select keep * 2 from policy where why <> 'y')
with page as (select 2 as size) select id from t order by id fetch first (select size + 1 from page) rows only
select id, array(select s.id from t s where s.b = t.b order by s.value desc) from t
select id, (select string_agg(label, ',') from (select * from t s where s.b = t.b order by s.id desc) x) from t
select sum(g) over (order by g nulls first rows between 1 preceding and current row) from generate_series(1, 2) g
select 'MÜLLER' ~* 'müller', 'MÜLLER' ~* 'mÜller', 'K' ~* 'k', 'b' ~* '[^A-C]', 'B' ~* '[]a-c]', 'a' ~* '[[:upper:]]', '-' ~* '[-a]', chr(11) ~ '\s', chr(11) ~ '[^\S]'
select substring('order 12345' from '3'), substring('order 12345', 'r (\d\d)'), substring('abc' from 'a|ab'), substring('abc' from 'x'), substring('abc' from '2' for 1)
select regexp_replace(label, '[aeiou]', '<\&>', 'gi'), regexp_replace(label, 'b*', 'X', 'g'), regexp_replace(status, '(.)(.)', '\2\\\1\3') from t
select * from generate_series(timestamp '2027-01-31', timestamp '2027-05-03', interval '1 month')
select * from generate_series(date '2027-01-03', '2027-01-01', '-12 hours')
select public.t.id, public.t.* from t
select numeric(5,1) '1.25', timestamp(6) '2027-01-05'
select timestamptz '2012-06-01 12:00 MSK', timestamptz '2015-06-01 12:00 MSK', timestamptz '2005-06-01 12:00 msk', timestamptz '1975-06-01 12:00 SGT', timestamptz '2027-07-01 12:00 CET', timestamptz '2027-07-01 12:00 UTC+2'
select at at time zone 'CET', at at time zone 'MSK', at at time zone 'utc-3', at at time zone '+02:30' from u
select string_agg(label, ',' order by id) from t
select percentile_cont(0.5) within group (order by a) from t
select a from t group by rollup (a)
select a from t group by grouping sets ((a), ())
select status, b, sum(value), grouping(status, b), count(*) from t group by cube (status, b) having grouping(b) = 1 or b > 1
select cast(a as bigint), t.a + 1, a::int, UPPER(label) collate "C" from t group by rollup (a::bigint, a + 1, a, upper(label))
select x, y, count(*) from (select a as x, a as y from t) s group by cube (x, y)
select x, y, grouping(x), grouping(y) from (select a + 1 as x, a + 1 as y from t group by a) s group by rollup (x, y)
with s as (select status as x, status as y from t) select x, y from s group by grouping sets (x, y)
select coalesce(s.c1, null), coalesce(s.c5, null), max(distinct day) filter (where s.c3::int::boolean) from t right join (select u.a as c1, max(u.id) as c3, u.a as c5, day from u group by day, u.a order by 1, 2 limit 3) s on t.id = s.c3 group by cube (s.c1, s.c5) order by 1, 2 nulls first, 3 offset 3
select a, +a from t group by cube (a, +a)
select a, coalesce(a) from t group by cube (a, coalesce(a))
select a, coalesce(a, null) from t group by cube (a, coalesce(a, null))
select a, greatest(a) from t group by cube (a, greatest(a))
select a, a::bigint from t group by cube (a, a::bigint)
select status, status::text from t group by cube (status, status::text)
select label, label::varchar from t group by cube (label, label::varchar)
select value, value::numeric from t group by cube (value, value::numeric)
select a, case when true then a end from t group by cube (a, case when true then a end)
select a > 5, 5 < a from t group by cube (a > 5, 5 < a)
select a > 5, not not a > 5 from t group by cube (a > 5, not not a > 5)
select a % 2, mod(a, 2) from t group by cube (a % 2, mod(a, 2))
select length(label), char_length(label) from t group by cube (length(label), char_length(label))
select a, t.a, u.a from t join u using (a) group by cube (a, t.a, u.a)
select a, t.a, u.a from t full join u using (a) group by cube (a, t.a, u.a)
select +a, coalesce(a, null), count(*) from t group by rollup (a)
select status, a + 1, max(id) from t group by grouping sets ((status, a + 1), rollup (status), ()), b order by 1, 2, 3
select * from (select a, grouping(a) g, sum(a) from t group by rollup (1)) x where a is null
select count(*), grouping(a) from t where false group by rollup (a)
select b, string_agg(distinct status, ',' order by status desc), array_agg(id order by value nulls first), array_agg(distinct a), sum(a order by id) from t group by b
select percentile_disc(0.5) within group (order by value desc), percentile_cont(0.3) within group (order by value) filter (where id > 1), percentile_disc(null::float8) within group (order by label) from t
select to_char(value, 'FM999,990.00'), to_char(value, '9G999D99'), to_char(value, '00009'), to_char(a, '9.9'), to_char(value, 'FM99.99') from t
select to_date('5/1/2027', 'DD/MM/YYYY'), to_date('20270105', 'YYYYMMDD'), to_date('jan 2027', 'Mon YYYY'), to_timestamp('2027-01-05T12:30', 'YYYY-MM-DD"T"HH24:MI')
select id, unnest(array[a, b]) + 1 as x, unnest(array[label]), generate_subscripts(array[1], 1), count(*) over () from t where id < 4 order by id, x
select unnest(null::int[]) from t
select count(*) > 1 and (a > 5 and b > 1), count(*) > 1 or (a > 5 and b > 1) from t group by a > 5 and b > 1
select count(*) > 1 or (a > 5 or b > 1) or false from t group by a > 5 or b > 1
select count(*) from t group by a > 5 and b > 1 having a > 5 and b > 1
select count(*) from t group by a > 5 and b > 1 having count(*) > 0 and (a > 5 and b > 1)
select id > 2 and (a > 5 and b > 1) from t group by a > 5 and b > 1, id > 2 and (a > 5 and b > 1)
select id > 2 and a between 5 and 10 from t group by a between 5 and 10, id > 2 and a between 5 and 10
select true and (a > 5 and b > 1), (a > 5 and b > 1) and true from t group by rollup (a, b, a > 5 and b > 1)
select a between 5 and 10, (a, b) = (20, 1) from t group by a >= 5, a <= 10, a = 20, b = 1
select 2 = any(array[a, b]) from t group by array[a, b]
select count(*) from t group by a in (select a from u) having a in (select a from u)
select b from (select b, sum(1 / (a - 20)) as bad from t group by b) s
select 1 from (select sum(1 / (a - 20)) as bad from t) s
select n from (select count(*) as n, max(label::int) as bad from t) s
select id from (select id, sum(1 / (a - 20)) over () from t) s
select id, r from (select id, sum(1 / (a - 20)) over (order by id), rank() over (order by id) as r from t) s
select id from (select id, (select sum(1 / (t.a - 20)) from t where t.id = u.id) from u) s
select id, (select sum(100 / (t.a - 20)) from t where t.id = u.id) from u where id + 0 <> 2
select id, case when id <> 2 then (select sum(100 / (t.a - 20)) from t where t.id = u.id) end from u
select id, case when id <> 2 then (select count(*) filter (where 100 / (t.a - 20) < 0) from t where t.id = u.id) end from u
select id, case when id <> 2 then (select count(*) from t where t.id = u.id and 100 / (t.a - 20) < 0) end from u
select lower(name) as name from (values ('Zeta'), ('alfa')) v (name) order by name collate "C"
select label collate "C", 'a' || label collate "C" from t order by 1, 2
select 2 operator(pg_catalog.*) 3 + 4, 2 operator(pg_catalog.+) 3 * 4, 7 operator(pg_catalog.%) 3 + 1, 2 operator(pg_catalog.^) 1 + 2, 1 operator(pg_catalog.<) 2 = true, 1 operator(pg_catalog.=) any (array[1])
select id in (9007199254740992, weight), id not in (1, 2, weight), id in (weight) from (values (9007199254740993, 1.5::float8)) v (id, weight)
select a in (1, b, 20), count(*) from t group by a in (1, b, 20)
select nullif(timestamp '2026-01-01 10:00', timestamptz '2026-01-02 10:00+00'), nullif(timestamp '2026-01-01 10:00', timestamptz '2026-01-01 10:00+00'), date '2026-03-31' - nullif(date '2026-03-01', timestamp '1970-01-01')
select g, ntile(case when g % 5 > 1 then g end) over (partition by g / 5 order by g) from generate_series(1, 14) g
select k from (values (1)) a (k) join (values (1.00)) b (k) using (k)
select k from (values (1.0)) a (k) join (values (1.000), (2)) b (k) using (k)
select value from (values (7), (0)) a (value) join t using (value)
select value from t join (values (7.0000)) a (value) using (value)
select value from (select a - 13 as value from t) a join (select value * 1.0 as value from t) b using (value)
select value from (select a - 13 as value from t) a join (select value::decimal(9,3) as value from t) b using (value)
select 'INV-0042' ~ '^INV-[0-9]{04}$', 'aaa' ~ '^a{01,003}$', 'aaa' ~ '^a{00,}$', 'b' ~ '^a{00}b', 'a{,2}' ~ '^a{,2}$', chr(11) ~ '\s', chr(11) ~ '\S'
select string_agg(distinct c, ',') from (values ('USD'), ('EUR'), ('USD'), ('GBP')) v (c)
-- An expression raises an error only for a row that reaches it.
select id from t where (select count(*) from u where id < 0) = 0 or a > (select 1000 / count(*) from u where id < 0)
select id from t where id > 0 or a > (select id from u)
select id from t where (select count(*) from u where id < 0) > 0 and a > (select 1000 / count(*) from u where id < 0)
select id from t where (select count(*) from u where id < 0) > 0 and id = 1000 / (select count(*) from u where id < 0)
select id from t where label like 'zz%' and a > (select 1000 / count(*) from u where id < 0)
select (select 1000 / count(*) from u where id < 0) from t where length(label) > 100
select sum(a / (select id from u)) from t where a > 1000
select t.id from t join v on t.a = v.a where (select count(*) from u where id < 0) > 0 and t.b > (select id from u) and v.line > (select id from u)
select t.id from t left join v on t.a = v.a and v.line > (select id from u) where (select count(*) from u where id < 0) > 0
select id, case when b <> 3 then (select count(*) from u where u.reference = 4 / (t.b - 3) + 5) end from t
select id, case when b <> 3 then exists (select 1 from u where u.reference = 4 / (t.b - 3) + 5) end from t
select id, case when id > 100 then (select count(*) from u where 10 / (u.id - 1) = t.id) end from t
select id, case when id <> 4 then (select max(x.q) from (select reference, 10 / (a - 20) as q from u) x where x.reference = t.id) end from t
select id, case when id <> 4 then (select count(*) from u join v on v.a = u.a or v.line = 1 where u.reference = t.id and 10 / (u.a - 20) < v.line) end from t
select id, case when id > 100 then (select sum(u.a / (select count(*) from v where line < 0)) from u where u.reference = t.id) end from t
select id, case when id > 100 then (select count(*) from u where u.reference = t.id and u.a > (select line from v)) end from t
select a, a < any ('{10,null,20}'), a > any ('{null,10,20}'), a <> any ('{10,10}'), a <> any ('{10,20}'), a >= all ('{5,10}'), a <= any ('{null}'::int[]), a = any ('{}'), a < all ('{}'), a = any (null::int[]) from t
select a, a = any (array[b, 20]), a < any (array[b, null]), a <> all (array[b, id]), value = any (array[a, 7]) from t
select id, at = any ('{2027-01-05 12:00, 2024-02-29}'), at <> all ('{2024-02-29}'), array[at] || '{2027-01-01}' from u
select id, (select max(10 / (u.a - 20)) from u where u.reference = t.id) from t order by id limit 2
select id, (select 10 / (u.a - 20) from u where u.reference = t.id and u.a > 0) from t order by id limit 2
select k from (values (7)) a (k) join (select (select value from t where id = 3) k) b using (k)
select k from (values (7)) a (k) join (select coalesce(value, value) k from t) b using (k)
select k from (values (7)) a (k) join (select '7'::decimal(5,1) k) b using (k)
select id, case when b = 99 then (select percentile_cont(2) within group (order by delta) from u where u.reference = t.id) end from t
select id, label, b, count(*) from t group by id, rollup (b)
select id, label, a, b from t group by grouping sets ((id, a), (b, id)) having label > ''
select exists (select 1 from u where u.reference = t.id)::int, not exists (select 1)::int::boolean from t
select exists (select 1), exists (select 1 where false) = false, exists (select 1) is null, cast(exists (select 1) as text)
select * from ((select 2 as x) union all (select 1) order by 1 limit 1) t
with w as ((select id from t order by id limit 2) union (select 0) order by id desc offset 1) select * from w
select * from (((select 2 as x) except (select 1) fetch first row only)) a join ((select 2 as x) limit 1) b using (x)
select sum(case when a in (select a from u) then 1 else 0 end), count(*) filter (where not exists (select 1 from u where u.a = t.a)) from t
select a in (select a from u), (select max(id) from u where u.a = t.a), count(*) from t group by 1, 2
select sum((select sum(10 / (u.id - 1)) from u where u.a = t.a)) filter (where a = 20) from t
select id, sum((select max(id) from u where u.a = t.a)) over (partition by b in (select id from u) order by id) from t
select string_agg((select max(id) from u where u.a = s.a)::text, ',') from (select a from t order by id desc) s
select sum(s), sum(m), sum(c) from (select sum(i) over (order by i rows between 2 following and unbounded following) s, min(i % 977) over (order by i rows between 3 preceding and 5 following) m, count(*) over (order by i / 7 range between current row and unbounded following) c from generate_series(1, 9000) g (i)) w
select sum(r * i), sum(l), sum(n) from (select i, rank() over w r, lead(i, 40) over w l, ntile(7) over w n from generate_series(1, 600) g (i) window w as (partition by case when i % 3 > 0 then 0 else i % 50 end order by i)) w
select i % 2, percentile_disc(0.3) within group (order by i * 7 % 101 desc), percentile_cont(0.55) within group (order by nullif(i % 37, 3)), count(distinct i % 41), sum(distinct i % 13), sum(i), string_agg(i::text, '' order by i % 5, i) from generate_series(1, 300) g (i) group by 1
select count(*), count(x), count(y), sum(x), sum(y) from (select x, nullif(case when x % 4 > 0 then 1 else x end, 8) k from generate_series(1, 90) g (x)) a full join (select y, nullif(case when y % 3 > 0 then 1 else y end, 9) k from generate_series(1, 80) g (y)) b on a.k = b.k and x + 30 < y
select count(*), sum(x) from generate_series(1, 90) g (x) where not exists (select 1 from generate_series(1, 90) h (y) where y / 40 = x / 30)
select count(*), sum(x) from generate_series(1, 90) g (x) where exists (select 1 from generate_series(1, 70) h (y) where y > x + 9)
select count(*), count(distinct (i % 20) * 1.0), count(distinct (i % 3 - 1)::float8 * 0) from generate_series(1, 200) g (i)
select count(*) from (select round(i % 30, i % 4) n, (i % 5) * interval '24 hours' from generate_series(1, 300) g (i) except all select j, (j % 5) * interval '1 day' from generate_series(1, 90) h (j)) e
select i from generate_series(1, 500) g (i) order by repeat('x', i % 3) desc, i * 31 % 17, i limit 9 offset 333
with recursive x as (select 1) select * from x
with recursive x (n) as (select 1 union all select n + 1 from x where n < 100) select sum(n), count(*) from x
with recursive x (n) as (select 1 union all select n + 1 from x) select n from x limit 5
with recursive x (n) as (values (1), (1) union select n * 3 % 7 from x) select * from x
with recursive g as (select id, 0 depth, label path from t where id = 2 union all select t.id, depth + 1, path || '/' || t.id from t join g on t.b = g.id and depth < 4) select * from g join u using (id)
with recursive b (m, owed) as (select 0, 1000.0 union all select m + 1, round(owed * 1.05, 2) - 100 from b where m < 6) select * from b order by m
with recursive a as (select * from b), b (n, d) as (select 1, date '2027-01-31' union all select n + 1, (d + interval '1 month')::date from b where n < 4), c as (select 1 union select 2) select * from a, b x, c where x.n = a.n
select id, (with recursive x (n) as (select t.b union all select n - 1 from x where n > 0) select sum(n) from x) from t
with recursive x (n, s) as (select 1, 'a' union all select n + 1, s || k from x, (values ('b'), ('c')) v (k) where n < 6 and not exists (select 1 from u where u.id = n + 10)) select count(*), max(s) from x
select * from t, lateral (select t.a) x
select id, y from t cross join lateral (select a * 2 x) p, lateral (select x + b y) q where y > 20
select id, g from t, generate_series(1, t.b) g
select id, g from t left join lateral generate_series(2, b) g on g < id
select t.id, e from t, lateral unnest(array[a, b]) e
select t.id, x.id from t, lateral (select id from u where u.a = t.a or u.id > t.id) x
select t.id, x.* from t left join lateral (select id, 1 one, t.b + u.id s from u where u.a = t.a) x on true
select t.id, x.* from t left join lateral (select id, 1 one from u where u.a = t.a) x on x.id > t.b
select u.id, x.id from u, lateral (select id from t where t.a = u.a order by value desc, id limit 1) x
select u.id, x.id from u left join lateral (select id from t where t.b = u.id order by id desc limit 1) x on x.id < 6
select u.id, x.id from u left join lateral (select id from t where t.id > u.id order by id limit 2 offset 1) x on true
select u.id, x.* from u, lateral (select 60 / (id - 4) q from t where t.id = u.id order by 1 limit 1) x
select t.id, x.* from t left join lateral (select count(*) n, max(day), sum(u.id) + t.b s from u where u.a = t.a) x on true
select t.id, x.* from t join lateral (select count(*) n from u where u.id < t.id having count(*) > 1) x on n < 4
select t.id, v.line, x.* from t, v join lateral (select t.a + v.a s union all select t.b) x on s > 2
select (select max(x.s) from u, lateral (select u.a + t.b s from v where v.a = u.a) x) from t
select id, sum(a) over (order by a range 10 preceding), count(*) over (order by b desc nulls last range between 1 preceding and 1 following) from t
select id, count(*) over (order by value range between 0.05 following and unbounded following), min(id) over (partition by status order by a nulls first range between 20 preceding and 1 preceding) from t
select id, sum(a) over (order by day range interval '5 days' preceding), last_value(id) over (order by at range between current row and '1 year' following), count(*) over (order by delta range between 1.75 preceding and 0 following) from u
select sum(s * i) from (select i, sum(i) over (order by i * i % 1009 range between 30 preceding and 7 following) s from generate_series(1, 500) g (i)) w
select width_bucket(value, 0, 200, 4), width_bucket(a::float8, 20, -7, 3), width_bucket(b, 1, 3, 2) from t
select round(corr(a, b)::numeric, 10), round(covar_pop(a, b)::numeric, 10), round(covar_samp(a, value)::numeric, 6), round(regr_slope(a, b)::numeric, 10), round(regr_intercept(a, b)::numeric, 10), corr(a, 1), covar_samp(a, b) filter (where id = 1) from t
select round(power(1.05, 30 / 365.0), 15), round(power(123.456, -2.5), 18), round(0.5 ^ 0.5, 15), round(power(1.0000001, 20000000), 12), round(power(-1.000001, 1000001), 12), round(0 ^ 0.5, 3), round(1e30 ^ 1.5)
select id, (select status from t where t.id = u.reference), (select value * 2 from t where t.id = u.id and b > 1), (select flag from v where v.a = u.a), (select 1 from t where t.id = u.id) from u
select id, case when a <> 20 then (select label from t where t.a = u.a) end, (select 12 / (id - 6) from t where t.id = u.id) from u
select i, sum(v) over w, round(avg(v) over w, 6), count(v) over w, min(v::text) over w, max(v) filter (where i % 4 = 0) over w, sum(i::float8) over w, length(string_agg('x', '') over w) from (select i, round(nullif(i * 37 % 101, 5) / 8.0, i % 3) v from generate_series(1, 260) g (i)) s window w as (partition by i % 2 order by i rows between 40 preceding and 3 preceding)
select i, sum(i) over (order by i * i / 90 range between 50 preceding and 20 following), min(i * 7 % 53) over (order by i rows between 5 following and 45 following), count(*) over (order by nullif(i / 40, 2) desc range between 1 following and 2 following) from generate_series(1, 200) g (i)
select n, min(case when n < 45 then n end) over (order by n rows between current row and unbounded following) from generate_series(1, 50) n
select status, b, count(*), count(a), sum(a), sum(id), sum(value), avg(a), avg(id), avg(value), min(label), max(value), bool_and(a > 5), grouping(status, b) from t group by cube (status, b)
select a % 2, b, sum(value / 3), avg(value / 3), count(*) filter (where id > 2) from t group by rollup (a % 2, b)
select status, avg(x), sum(x), min(x), sum(x) filter (where b > 1) from (select status, b, value / 7 x from t) q group by rollup (status)
select status, count(*), sum(a), avg(value), max(label) from t where id > 99 group by rollup (status)
select id, label, b, sum(a) from t group by id, rollup (b) having b is null or sum(a) > 5
select a, sum(delta), avg(delta) from u group by rollup (a)
with w as (select status, sum(value) s from t group by 1) select x.status, y.s from w x join w y on x.s < y.s where y.s > (select avg(s) from w)
with w as (select sum(100 / (a - 5)) s from t) select case when id > 9 then (select s from w) + (select s + 1 from w) end from u
select id, (with w as (select b, count(*) n from t where t.a < u.a group by 1) select sum(x.n * y.n) from w x, w y) from u
select q.a, u.id from (select a from t union all select a from v union all select null) q join u using (a) where u.id < 3
select q.a, u.id from (select a from t union all select a from v) q right join u using (a) where u.id < 4
select id from t where a in (-7, 5, 6) or b not in (1, 2) or id in (-9223372036854775808, 9223372036854775807)
select x, x in (9223372036854775806, 9223372036854775807), x in (-1, 0, 1) from (values (-9223372036854775808), (9223372036854775807), (0), (null)) q (x)
