create table t (id bigint primary key, a int, b int, status varchar(12), value decimal(12,2), label text);
insert into t values
  (1, 10, 3, 'open', 120.50, 'Ärger'), (2, 20, 1, 'open', -0.05, 'b'), (3, null, 2, 'paid', 7, null),
  (4, 20, null, 'paid', null, 'it''s'), (5, 5, 2, null, 99999.99, '😀'), (6, -7, 3, 'void', 0, '');
create table u (id int primary key, a int, reference bigint, delta double precision, day date, at timestamptz);
insert into u values
  (1, 10, 1, 1.5, '2027-01-05', '2027-01-05 12:00:00+00'), (2, null, 1, -0.25, '2026-12-31', null),
  (3, 20, 4, null, null, '2026-06-30 23:30:00-02'), (7, 99, null, 1e10, '2024-02-29', '2024-02-29 00:00:00+00');
create table v (zone uuid, line smallint, a int, flag boolean, data bytea, primary key (zone, line));
insert into v values
  ('00000000-0000-0000-0000-000000000001', 1, 99, true, '\x00ff'),
  ('00000000-0000-0000-0000-000000000001', 2, 10, false, null),
  ('ffffffff-0000-0000-0000-000000000002', 1, null, null, '\x');
create table stock (
  item varchar(8) primary key, count int not null default 1, price decimal(6,2) default 9.99,
  note text default 'none', since date);
