create type status as enum ('DRAFT', 'ISSUED', 'PAID', 'CANCELLED')
create type status as enum ('again')
create type twice as enum ('a', 'a')
create type "Role" as enum ('user', 'admin')
create table unknown (id int primary key, s no_such_type)
create table bills (id int primary key, s status not null default 'DRAFT', r of_enums."Role" default 'user'::"Role", past status[], check (s <> 'CANCELLED'::status or id > 2))
insert into bills (id) values (1)
insert into bills values (2, 'PAID', 'admin', '{DRAFT,ISSUED}'), (3, 'CANCELLED'::status, null, array['PAID'::status]), (4, cast('ISSUED'::text as status), 'user', '{CANCELLED}')
insert into bills values (5, 'paid')
insert into bills values (5, 'PAID'::text)
insert into bills values (5, 'user'::"Role")
insert into bills values (0, 'CANCELLED')
insert into bills (id, past) values (5, '{nope}')
select id, s::text from bills order by bills.s desc
select id from bills order by past
select id from bills where s > 'ISSUED'
select id from bills where s between 'ISSUED' and 'PAID' or s in ('DRAFT')
select id from bills where s = any ('{PAID}') or 'CANCELLED' = any (past)
select id from bills where s = 'nope'
select id from bills where s = r
select id from bills where s = 'PAID'::text
select min(s)::text, max(s)::text, count(distinct r), string_agg(s::text, ',' order by s), array_agg(s order by s)::text from bills
select s || '!', greatest(s, 'PAID')::text, coalesce(r, 'admin')::text, to_jsonb(s), rank() over (order by s) from bills
select a.id, b.id from bills a join bills b on a.s < b.s
select r::text, count(*) from bills group by r
create index on bills (s)
select id from bills where s = 'PAID'
create view unpaid as select id, s from bills where s < 'PAID'::status
alter type status add value 'SENT' after 'ISSUED'
alter type status add value 'SENT'
alter type status add value if not exists 'SENT'
alter type status add value 'x' before 'nope'
insert into bills values (6, 'SENT')
select id from unpaid order by s
create table by_status (s status primary key, n int)
insert into by_status select s, count(*) from bills group by s
select s::text from by_status order by by_status.s
select n from by_status where s = 'SENT'
select s::text from by_status where s >= 'SENT'
select typname::text, typinput::text, typoutput::text, typreceive::text, typsend::text from pg_type where (typreceive != 0 or typsend <> 0) and not typinput = 0 and typname in ('bool', 'int2', 'int8', 'numeric', 'float4', 'varchar', 'bpchar', 'text', '_text', 'date', 'time', 'timestamptz', 'interval', 'uuid', 'bytea', 'json', 'jsonb') order by 1;
select typname::text, typtype::text, typcategory::text, nspname::text, pg_type_is_visible(t.oid), enumlabel::text from pg_type t join pg_namespace n on n.oid = typnamespace join pg_enum on enumtypid = t.oid where t.oid = 'status'::regtype order by enumsortorder
select column_name::text, data_type::text, udt_name::text, column_default::text from information_schema.columns where table_name = 'bills' and table_schema = 'of_enums'
select format_type(atttypid, atttypmod), to_regtype('"Role"') = atttypid, to_regtype('absent') is null from pg_attribute where attrelid = 'bills'::regclass and attnum > 0
drop type status
-- As Prisma and Alembic take a label away.
create type "Role_new" as enum ('admin', 'user', 'guest')
alter table bills alter r drop default, alter r type "Role_new" using (r::text::"Role_new")
alter type "Role" rename to "Role_old"
alter type "Role_new" rename to "Role"
drop type "Role_old"
select id from bills where r < 'user'::"Role"
drop table by_status
drop type if exists absent, status cascade
select * from unpaid
select count(s) from bills
select id, r::text from bills
