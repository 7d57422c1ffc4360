-- Each statement that takes numbers is followed by the last one, so the calls are counted.
create sequence s
create table offices (id int primary key, prefix text)
create table invoices (id int primary key, office int, issued date, number text)
insert into offices values (0, 'HAM-'), (1, 'RTM-')
insert into invoices select g, g % 2, date '2027-03-01' - g from generate_series(1, 12) g

-- A correlated subquery runs for each row, and any other once
update invoices set number = (select prefix || nextval('s') from offices where offices.id = office)
(select count(distinct number), currval('s') from invoices)
(select count(distinct (select nextval('s'))) from invoices)
(select count(distinct (select max(nextval('s')) from offices where offices.id = office)) from invoices)
(select count(distinct (select (select nextval('s') + 0 * offices.id) from offices where offices.id = office)) from invoices)
(select count(*) from invoices where exists (select 1 from offices where offices.id = office and nextval('s') > 0))
(select currval('s'))
(select count(distinct n) from invoices, lateral (select nextval('s') n from offices where offices.id = office) l)
(select count(distinct n) from invoices left join lateral (select nextval('s') n from offices where offices.id = office limit 1) l on true)
(select bool_and(low = high) from invoices, lateral (select min(n) low, max(n) high from (select nextval('s') n from offices where offices.id = office) o) l)
(select currval('s'))
(select * from (select id, (select max(prefix) from offices where offices.id = office) || nextval('s') n from invoices order by issued) i)

-- A WITH query runs once, whole and in its order
with each_office as (select office, nextval('s') n from invoices group by office) update invoices set number = (select n || '/' || id from each_office e where e.office = invoices.office)
(select count(distinct split_part(number, '/', 1)), currval('s') from invoices)
with numbered as (select id, nextval('s') n from invoices order by issued) update invoices set number = (select n from numbered where numbered.id = invoices.id)
select id, number from invoices
with numbered as (select id, nextval('s') n from invoices order by issued) select * from numbered where id = 3
with numbered as (select id, nextval('s') n from invoices order by issued) select * from numbered join offices using (id)
with one as (select nextval('s') n) select id, m from invoices, lateral (select n + id m from one limit 1) l
with recursive one as (select nextval('s') n), steps as (select 1 i, 0::bigint n union all select i + 1, one.n from steps, one where i < 4) select * from steps
with recursive endless as (select 1 i, random() r union all select i + 1, random() from endless) select i from endless limit 3
(select currval('s'))

-- Each side of IN is computed once
(select count(*) from invoices where id % 2 in (select nextval('s') % 2 from offices))
(select count(*) from invoices where id % 3 not in (select nextval('s') % 2 from offices))
(select count(*) from invoices where nextval('s') % 3 in (select id from offices))
(select count(*) filter (where nextval('s') % 3 not in (select id from offices)) from invoices)
(select currval('s'))

-- So are the operands of CASE, nullif and a comparison of rows
(select count(case nextval('s') % 3 when 0 then 'a' when 1 then 'b' when 2 then 'c' end) from invoices)
(select count(case nextval('s') % 2 when office then 'same' when 1 - office then 'other' end) from invoices)
(select sum(nullif(nextval('s'), 0)) from invoices)
(select count(*) from invoices where (nextval('s'), id) > (0, 0))
(select currval('s'))
create table lots (id int primary key, lot text default case nextval('s') % 2 when 0 then 'even' when 1 then 'odd' end)
insert into lots select id from invoices
(select lot, count(*), currval('s') from lots group by lot)

-- And a value that is both shown and sorted by
(select nextval('s') n from invoices order by n)
(select currval('s'))

-- All grouping sets see the same rows
(select count(*) from invoices where nextval('s') > 0 group by rollup (office))
(select sum(total) filter (where office is null) = sum(total) filter (where office is not null) from (select office, sum(nextval('s')) total from invoices group by cube (office)) t)
(select count(nextval('s')) filter (where id > 4) from invoices group by grouping sets (office, issued))
(select currval('s'))
(select bool_and((select 2 * max(total) = sum(total) from (select sum(nextval('s')) total from offices where offices.id <= office group by rollup (prefix)) t)) from invoices)
(select currval('s'))

-- A call within an aggregate, one that no outer row reaches, and one that ORDER BY spells out
(select count(side) from (select case sum(nextval('s')) % 2 when 0 then 'even' when 1 then 'odd' end side from invoices group by id) t)
(select currval('s'))
(select count(distinct r) from invoices, lateral (select r from (select random() r) d, offices where offices.id = office) l)
(select nextval('s') from invoices order by nextval('s'))
(select currval('s'))
