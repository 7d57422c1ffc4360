-- CHAR(n)
create table codes (code char(3) primary key, flag character, wide char(6) default 'ab', free bpchar, v varchar(8), t text)
insert into codes values ('EUR', 'y', 'é', 'a  ', 'ab ', 'ab '), ('ab', '', 'ab', 'a', 'ab', 'ab'), ('a     ', null, '      ', '', '', ''), (E'a\t', ' ', 'sixsix', null, null, null)
insert into codes (code) values ('x')
insert into codes (code) values ('ab ')
insert into codes (code) values ('four')
insert into codes (code, wide) values (12, true)
select * from codes order by code
select code from codes where code = 'ab '
select code from codes where code = 'ab'::text or code = 'a '::text
select code from codes where code in ('ab ', 'EUR', 'toolong')
select code from codes where code = any ('{"ab ",x}')
select code from codes where code > 'a ' order by 1 desc
select code, code = wide, code = v, code = t, code = free, free = 'a', v = free, t = free, wide < code from codes
select code || '|', length(code), octet_length(code), upper(code), concat(code, wide, '|'), code::text, code::varchar, code::char(2), code::char(5), code::bpchar from codes
select free || '|', length(free), octet_length(free), free::text, free::char(2), free::varchar(2), t::char(4), t::bpchar, v::char from codes
select code like 'ab', code like 'ab_', code ilike 'AB%', code ~ 'b$', 'ab' like code from codes
select coalesce(flag, 'none'), coalesce(wide, code), coalesce(code, t), coalesce(t, code), case when flag = 'y' then code else wide end, nullif(code, 'ab'), greatest(code, wide) from codes where code <> 'ab'
select min(code), max(wide), count(distinct free), string_agg(code, ',' order by code), array_agg(code order by code) from codes
select length(free), count(*) from codes group by free
select wide, count(*) from codes group by wide
select a.code, b.code from codes a join codes b on a.code = b.wide
select a.code, b.code from codes a join codes b on a.code = b.v
select code from codes union all select wide from codes
select char 'abc ', character(2) 'abc', 'abc'::char, cast('a' as national character(2)), bpchar 'a ', '12 '::char(4)::int, 'a '::bpchar::text
update codes set wide = code where code = 'EUR ' returning *
update codes set flag = wide
update codes set t = wide, v = free, free = code returning *
delete from codes where code = 'x  ' returning code
create index on codes (wide)
select code from codes where wide = 'ab '
create table no_length (c char(0) primary key)

-- REAL
create table reals (id int primary key, r real, f float(10), d float(40))
insert into reals values (1, 1.1, 1e10, 1.1), (2, '-0', 'NaN', 0), (3, 0, 'Infinity', 2), (4, 16777217, 1.17549435e-38, 3), (5, null, 0.25, 4)
insert into reals (id, r) values (6, 1e39)
insert into reals (id, r) values (6, '1e-50')
select * from reals order by r, id
select r = 1.1, r = '1.1', r = 1.1::real, r = d, r in (1.1, 2), r in (1.1), r > 1 from reals
select r + r, r * 2, r * 2.0, r / d, -r, abs(r), r::float8, r::numeric, r::int, r::text, d::real, round(r), coalesce(r, 0), coalesce(r, d) from reals where id <> 2
select sum(r), avg(r), min(f), max(f), count(distinct r) from reals where id < 4
select count(*) from reals group by r

-- NUMERIC without a precision
create table amounts (id int primary key, n numeric, m decimal default 1.50)
insert into amounts (id, n) values (1, 1.0), (2, 1.00), (3, '-0.000'), (4, 1e40), (5, '0.12345678901234567890123456789012345678901234567890'), (6, null), (7, -7), (8, '12.'), (9, '-.5')
select * from amounts order by n, id
select id from amounts where n = 1
select id from amounts where n between -1 and 1.000
select sum(n), avg(n), min(n), max(n), count(distinct n), sum(m) from amounts
select count(*) from amounts group by n
select n + m, n * m, n / m, round(n, 2), n::text, n::float8 from amounts
select a.id, b.id from amounts a join amounts b on a.n = b.n
update amounts set n = n * 1.10 returning n

-- TIME, and times with fewer digits
create table clocks (at time primary key, whole time(0), ts timestamp(3), tz timestamp(0) with time zone, six timestamp(6) without time zone, span interval)
insert into clocks values ('04:05:06.789', '04:05:06.5', '2027-01-05 12:00:00.9995', '2027-01-05 23:59:59.5+02', '2027-01-05 12:00:00.123456', '1 day')
insert into clocks values ('24:00', '23:59:59.9', '1999-12-31 23:59:59.9995', '1969-12-31 23:59:59.5+00', null, '24 hours'), ('4:05 PM', '040506', null, null, null, '1 year -2 days 00:00:00.5')
insert into clocks (at, whole) values ('allballs', '2027-01-05 10:11:12+03')
insert into clocks (at) values ('24:00:01')
insert into clocks (at) values ('noon')
insert into clocks (at) values ('2027-01-05')
select * from clocks order by at
select at from clocks where at = '16:05' or whole > '23:00'
select at from clocks where ts = '2027-01-05 12:00:00.9996'
select at from clocks where ts > '2027-01-05 12:00:00.9996' and six < ts
select at + interval '20 hours', at - interval '1 day 5 hours', at - whole, date '2027-01-05' + at, at::interval, span::time, six::time, six::time(1), tz::time, at::text, at::time(2) from clocks
select extract(hour from at), extract(second from at), extract(epoch from at), date_part('minute', at), to_char(at, 'HH24:MI'), make_time(1, 2, 3.5) from clocks
select extract(day from at) from clocks
select min(at), max(whole), max(ts), count(distinct span), avg(at), sum(span) from clocks
select six::timestamp(1), six::timestamptz(2), ts::date, ts + interval '1 microsecond', date_trunc('second', ts), coalesce(ts, six), tz at time zone 'Asia/Tokyo' from clocks
select time '01:02', time(0) '01:02:03.7', time without time zone '01:02', timestamp(0) '2027-01-05 01:02:03.7', timestamp(1) with time zone '2027-01-05 01:02:03.77+00'
select current_timestamp(0) = now()::timestamptz(0), localtime = now()::time, localtimestamp(2) = now()::timestamp(2)
select at::date from clocks
update clocks set ts = six, whole = at returning ts, whole
select at from clocks where span = '1 day'
select attname::text, format_type(atttypid, atttypmod), atttypmod, attlen from pg_attribute where attnum > 0 and attrelid in ('codes'::regclass, 'reals'::regclass, 'amounts'::regclass, 'clocks'::regclass)
select (i * 1.37e-9)::real, (i / 7.0)::real, (i * 419.3)::real, (power(2, i % 200 - 100))::real, (i * i * 0.25)::real from generate_series(1, 20000) i
