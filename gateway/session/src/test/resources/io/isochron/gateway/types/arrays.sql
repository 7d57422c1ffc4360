create table lists (id int primary key, tags text[] default '{}', n integer array, v varchar(3)[], d numeric(5, 2)[], f float8[3], ts timestamptz(0)[], b jsonb[], c char(2)[])
insert into lists values (1, '{a,"b c",NULL,""}', '{3,1,2}', array['abc'], '{1.005,2}', '{0,1.5}', '{"2027-01-05 01:02:03.7+00"}', array['{"b":1,"a":1.0}'::jsonb], '{a}')
insert into lists values (2, array['a'], array[1.4, 3], '{}', array[1.01, 2.00], '{-0,1.5}', null, '{"{\"a\":1,\"b\":1}"}', array['a ', 'bc'])
insert into lists (id) values (3)
insert into lists (id, v) values (4, '{abcd}')
insert into lists (id, v) values (4, array['abcd'])
insert into lists (id, d) values (4, '{1000}')
insert into lists (id, n) values (4, array['a'])
insert into lists (id, n) values (4, 1)
select * from lists order by n, id
select id from lists where tags = '{a}'
select id from lists where n > '{1,3}' or n in ('{1}', '{1,3}')
select id from lists where 'a' = any (tags)
select id, 2 > all (n), 'a' = any (c), tags[2], n[1] + 1, d[1], c[1], cardinality(tags), array_length(n, 1), array_lower(tags, 1), array_ndims(n) from lists
select id, tags @> '{a}', tags @> array['a', null], tags <@ '{a,z}', n && '{2,9}', d @> '{2}', f @> '{0}', n @> '{}' from lists
select array_append(tags, 'z'), array_prepend(0, n), array_remove(tags, 'a'), array_remove(tags, null), array_replace(n, 1, 7), array_position(n, 1), array_position(tags, null), n || 4, tags || tags, array_to_string(d, '/') from lists
select string_to_array('a,b,,c', ','), string_to_array('ab', null), string_to_array('ab', ''), string_to_array('', ','), string_to_array(null, ',')
select count(*) from lists group by f
select count(distinct b), count(distinct d), min(n), max(tags) from lists
select id, tag from lists, unnest(tags) tag
select unnest(d) from lists
select array[1.0, 2.50], array[1.0] = array[1.00], '{abcd}'::varchar(3)[], n::text[], n::numeric(3, 1)[], tags::text from lists
select array_agg(d[1] order by id) from lists
update lists set tags = array_append(tags, 'new') where not tags @> '{new}' returning tags
create index on lists (tags)
select id from lists where tags = '{a,new}'
create table paths (path int[] primary key, note text)
insert into paths values ('{1,2}', 'a'), ('{1}', 'b'), ('{}', 'c'), ('{-1,NULL}', 'd')
insert into paths values ('{1}', 'again')
select * from paths order by path
select note from paths where path = '{1}'
select note from paths where path in ('{1}', '{}')
delete from paths where path = array[1, 2] returning note
select attname::text, format_type(atttypid, atttypmod) from pg_attribute where attnum > 0 and attrelid = 'lists'::regclass
select id, u.* from lists left join unnest(tags, n) u (tag, number) on true
select id, tag, place from lists, unnest(tags) with ordinality u (tag, place)
select distinct unnest(tags), unnest(n) from lists order by unnest(n), 1
select count(e), sum(e) from (select array_agg(i) a from generate_series(1, 20000) i) x, unnest(a) e
