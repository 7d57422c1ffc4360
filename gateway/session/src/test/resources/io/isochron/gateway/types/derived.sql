create table lines (id int primary key, lane varchar(3), code char(2), kg bigint, charge numeric(12, 2), at timestamp(0), parts numeric(5, 1)[])
insert into lines values (1, 'A', 'x', 1200, 10.00, '2027-01-05 12:00', '{1.5}'), (2, 'A', 'y', 250, 5.00, '2027-01-06 12:00', '{2.5}')

-- A computed column has no limit on its digits or its length
create table totals as select lane, sum(kg) weight, sum(charge) total, 0.0 rate, max(charge) most, max(at) latest, array_agg(charge order by id) charges, max(lane) name from lines group by lane
update totals set weight = weight * 0.001, total = total * 1.0837, rate = 0.0425, most = 0.125, latest = '2027-01-07 12:00:00.25', charges = '{0.125}', name = 'Rotterdam'
select weight, total, rate, most, latest, charges, name::text from totals
create table mixed as select charge * 2 twice, coalesce(charge, 0) filled, round(charge, 1) rounded from lines union all select 1.5, 1.5, 1.5
insert into mixed values (0.0625, 0.0625, 0.0625)
select * from mixed

-- A plain column and a cast keep theirs
create table kept as select * from (select lane, charge, kg::numeric(8, 1) kg, at, parts from lines) l
insert into kept values ('B', 0.126, 0.26, '2027-01-07 12:00:00.25', '{0.26}')
insert into kept (lane) values ('Rotterdam')
select * from kept

-- A NULL or a number beside such a column takes the limit away
create table chosen as select case when id = 1 then charge end some_only, coalesce(charge, 0.5) filled, charge from lines union all select charge, charge, null from lines
insert into chosen values (0.0625, 0.0625, 0.0625)
select * from chosen
