insert into stock values ('a', 1, 1.005, 'first', '2027-01-05'), ('b', -2, '3.1', null, date '2026-01-01')
insert into stock (count, item) values (2.5, 'c'), (default, 'd'), (('7'::int4), ('e'::varchar))
insert into stock values ('f')
insert into stock values ('g', 1 + 1, default, upper('x'), default), ('h', (select max(a) from t), 1, 12, null)
insert into stock (item, count, since) select 't' || id, coalesce(a, 0), '2020-02-02' from t where id < 4
insert into stock (item) (select 'u' || id from u order by id limit 2)
insert into stock (item) with x as (select 'w' as item) select * from x
insert into public.stock as s (item, price) values ('long       ', 5)
update stock set count = count + 1, price = price * 1.111 where item < 'd'
update stock s set note = default, since = null, item = s.item where s.item = 'a'
update stock set count = (select count(*) from t where 't' || t.id = stock.item), note = count
update stock as s set price = 0 where exists (select 1 from u where 'u' || u.id = s.item)
delete from stock where item = 'b'
delete from stock where item in ('c', 'absent', 'much too long')
delete from stock s where s.count not in (select b from t where b is not null)
delete from stock
insert into stock (item, count) values ('pair', 3), ('pairs', 4)
update stock set (count, price) = (price, count)  where item like 'pair%'
update stock set note = 'a', (price, "since") = row (default, coalesce(null, date '2027-01-02')), (count) = row ((select max(id) from u) + 1) where item = 'pair'
update stock s set (count, note) = (u.a, case when u.a in (1, 10) then 'ten' end) from u where u.id = 1 and item = 'pairs'
