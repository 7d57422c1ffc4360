select * from t where id = $1
select * from v where zone = $2 and line = $1
select $1, $2::int, $3 + 1, cast($4 as date)
select id from t where value > $1 and label like $2 and a in ($3, $4) limit $5 offset $6
select id from u where day between $1 and $2 and at < $3 and $4
select a + $1, $1 from t
select id from t where id = $1 and ($1 is null or a > $1)
select coalesce($1, a), case when $2 then $3 else value end from t
select id from t where a in (select a from u where delta > $1)
select count(*) from (select a * $1 from t) x
select a from t union select $1
insert into stock values ($1, $2, $3, $4, $5)
insert into stock (item, count) values ($1, $2 + 1)
insert into stock (count, item) select $1, label from t
update stock set price = $1 where count = $2
delete from t where id = $1
select count(*) filter (where at < $1) from u where day <= $1
select count(*) filter (where day < $1) from u where at <= $1
insert into u (id, at) select id, $1::timestamptz from u where day <= $1
select a * 1.5 * $1 from u where delta > $1
select $1::text from t where id = $1::int
select $1 || 'x' from t where id = $1::int
select id from t where exists (select 1 from u where at < $1) and $1 > date '2027-01-01'
select (select max(id) from u where at < $1) from u where day < $1
select count(*) from u where day <= $1 group by at < $1
select at < $1, count(*) from u where day <= $1 group by 1 having max(day) < $1
select id from u where $1 between day and at
select id from u where $1 in (select at from u) and day < $1
select case when id = 1 then at < $1 when day < $1 then true end from u
select lag(delta, $1) over (), delta * $1 from u
select string_agg(label, $1), max($1::int) from t
select * from (select id from t limit $1) x where 1.5::float8 > $1
select at from u union select $1 union select day from u where day < $1
insert into u (id, at, day) values (1, $1::timestamptz, $1)
insert into u (id, at, day) values (1, $1, null), (2, null, $1)
insert into u (id, at, day) values (0 + 1, $1, null), (2, null, $1)
update u set day = $1 where at < $1
update u set day = $1 returning at < $1
insert into u (id) values (1) on conflict (id) do update set at = $1 where u.day < $1
with x as (select id from u where at < $1) select day < $1 from u where id in (select id from x)
with x as (select id from u where at < $1), y as (select id from u where day < $1) select * from y, x
select grouping(a), a + $1 from t where b < $1 group by rollup (a)
select id from u where $1 between symmetric day and at
