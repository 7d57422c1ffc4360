create table docs (id int primary key, j json, b jsonb default '{"z": 1,"a":[]}')
insert into docs (id, j) values (1, ' {"b": 1.50, "aa" : {"x": [1, "two", null, {"y": true}]}, "a": "é\u00e9\n\"\/", "b": 2e2, "n": null} '), (2, '[1, 2.0, "a", [3], {"a": 1}]'), (3, '"a"'), (4, 'null'), (5, null), (6, '1.0'), (7, '1.00'), (8, '{}'), (9, '[ ]'), (10, 'false'), (11, '{"a": 1, "tags": ["x", "y"]}'), (12, '-0.0'), (13, '{"\u0061": "\ud83d\ude00\u001f"}'), (14, 'true')
select * from docs
update docs set b = j
select * from docs order by b, id
select '{"a": 1,}'::json
select '{"a": 1} 2'::jsonb
select ''::json
select '01'::jsonb
select '1.'::json
select 'NaN'::jsonb
select 'nul'::json
select 'truex'::json
select '"\x"'::json
select '["\x"]'::json
select E'"a\nb"'::json
select '"\u0000"'::jsonb
select '"\u0000"'::json
select '"\ud83d"'::jsonb
select '[1e400, 1E-3, 0e0, -0]'::jsonb
select '1e999999'::jsonb
insert into docs (id, b) values (20, 'x'::text)
insert into docs (id, b) values (20, 1)

-- Looking inside
select id, j -> 'a', j ->> 'a', b -> 'a', b ->> 'a', j -> 'b', b -> 'b', j -> 'aa', b ->> 'aa', b -> 'n', b ->> 'n' from docs
select id, j -> 0, b -> 1, j ->> 2, b ->> -1, j -> -9, b -> 9 from docs where id in (1, 2, 5, 8, 9)
select id, b -> 0, b ->> -1, b -> 1, j -> 0, b #> '{0}' from docs where id in (3, 4, 6)
select id, j #> '{aa,x,3}', b #> '{aa,x,-1,y}', j #>> '{aa,x,1}', b #>> '{}', b #> array['4', 'a'], b #> '{aa,NULL}', b -> 'aa' -> 'x' ->> 1 from docs
select id, jsonb_extract_path(b, 'aa', 'x'), json_extract_path_text(j, 'aa', 'x', '0'), jsonb_typeof(b), json_typeof(j) from docs
select b['aa']['x'][1], b[0] from docs
select jsonb_array_length(b), json_array_length(j) from docs where id in (2, 9)
select jsonb_array_length(b) from docs where id = 1
select id, b @> '{"a": 1}', b @> '[2]', b @> '"a"', b @> '[[3], {}]', b @> '{"aa": {"x": [{"y": true}]}}', b @> '{"tags": "x"}', b @> '{}', b @> '[]', b <@ '[1, "a", false]', b @> '3' from docs
select id, b ? 'a', b ?| array['n', 'tags'], b ?& '{a,b}', jsonb_exists(b, 'aa') from docs
select id from docs where (b ->> 'b')::numeric > 100 and b -> 'aa' is not null
select (b -> 'b')::int, (b -> 'b')::numeric(6, 1), (b -> 'b')::float8, (b #> '{aa,x,3,y}')::boolean, b::text, j::text, b::json from docs where id = 1
select b::int from docs where id = 3

-- Comparing
select id, b = '1', b < '[]', b > '{"b": 0}', b in ('"a"', 'null') from docs
select count(*) from docs group by b
select count(distinct b) from docs
select x.id, y.id from docs x join docs y on x.b = y.b
select id from docs where j = '1'
select id from docs order by j
select distinct j from docs
select count(*) from docs group by j
select j from docs union select j from docs
select j from docs union all select j from docs
select max(b) from docs
select count(j), count(b) from docs

-- Changing
select id, b || '{"a": 2, "c": 3}', b || '[9]', '1'::jsonb || b, b ->> 'a' || '!' from docs
select id, b - 'a', b - array['a', 'b'], b #- '{0}' from docs where id in (1, 2, 8, 9, 11)
select b - 0, b - -1, b - 7 from docs where id in (2, 9)
select b - 0 from docs where id = 1
select b - 'a' from docs where id = 3
select b #- '{aa,x,1}', jsonb_set(b, '{aa,x,0}', '"new"'), jsonb_set(b, '{aa,x,9}', '9'), jsonb_set(b, '{aa,x,-9}', '9'), jsonb_set(b, '{q}', '1', false), jsonb_set(b, '{q,r}', '1'), jsonb_set(b, '{q}', '{"k": 1}'), jsonb_set(b, '{}', '1'), jsonb_set(b, '{a}', null) from docs where id in (1, 8)
select jsonb_insert(b, '{1}', '7'), jsonb_insert(b, '{1}', '7', true), jsonb_insert(b, '{4,b}', '7'), jsonb_insert(b, '{-1}', '7') from docs where id = 2
select jsonb_insert(b, '{a}', '7') from docs where id = 1
select jsonb_set(b, '{a}', '7') from docs where id = 2
select jsonb_strip_nulls(b), jsonb_pretty(b) from docs
update docs set b = jsonb_set(b, '{a}', to_jsonb((b ->> 'a')::int + 1)) where b @> '{"a": 1}' and id = 11 returning b

-- Building
select to_json(1.50), to_jsonb('a"b'::text), to_json(true), to_json(date '2027-01-05'), to_jsonb(timestamp '2027-01-05 01:02:03.5'), to_json(timestamptz '2027-01-05 01:02:03+00'), to_json(array[1, null]), to_jsonb(array['a']), to_json('NaN'::float8), to_jsonb(1e20::float8), to_json(null::int), to_json('a'::char(3)), array_to_json(array[true])
select json_build_object('id', id, 'j', j, 1, null, 'b', b), jsonb_build_object('id', id, 'j', j, 'id', 0), json_build_array(id, 'x', j), jsonb_build_array(), json_build_object() from docs
select json_build_object('a')
select json_agg(j order by id), jsonb_agg(b order by id desc), json_agg(array[id] order by id) filter (where id < 3), jsonb_agg(distinct id % 11), json_object_agg(id, j order by id), jsonb_object_agg(id % 2, id order by id) from docs
select json_agg(id) from docs where id < 0

-- Rows of parts
select id, e from docs, jsonb_array_elements(b) e where id in (2, 9)
select e.value from docs, json_array_elements_text(j) as e where id = 2
select * from jsonb_array_elements_text('["a", null, 1]') as t (tag)
select id, e.* from docs, jsonb_each(b) e where jsonb_typeof(b) = 'object'
select key, value from docs cross join lateral json_each_text(j) where id = 1
select id, tag from docs left join lateral jsonb_array_elements_text(b -> 'tags') tag on true
select jsonb_object_keys(b) from docs where id = 1
select k from json_object_keys('{"b": 1, "a": 2}') k
select jsonb_array_elements(b) ->> 'a' from docs where id = 2
select * from jsonb_each('[1]')
