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
