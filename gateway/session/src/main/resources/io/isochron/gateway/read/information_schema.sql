-- The standard's views, over the relations of CatalogTable and catalogs.sql.

create view information_schema.schemata as
  select current_database() as catalog_name, nspname as schema_name,
    pg_get_userbyid(nspowner) as schema_owner
  from pg_namespace;

create view information_schema.tables as
  select current_database() as table_catalog, schema_name as table_schema, name as table_name,
    case when left(schema_name, 8) = 'pg_temp_' then 'LOCAL TEMPORARY' when kind = 'r' then 'BASE TABLE'
      else 'VIEW' end as table_type,
    case kind when 'r' then 'YES' else 'NO' end as is_insertable_into
  from pg_catalog.isochron_relations where kind in ('r', 'v');

create view information_schema.views as
  select current_database() as table_catalog, schemaname as table_schema, viewname as table_name,
    definition as view_definition, 'NONE' as check_option, 'NO' as is_updatable
  from pg_views;

-- A type's modifier is 4 more than a length, or than a precision and a scale in 16 bits each.
create view information_schema.columns as
  select current_database() as table_catalog, schema_name as table_schema, c.name as table_name,
    a.name as column_name, place as ordinal_position, default_value as column_default,
    case when not_null then 'NO' else 'YES' end as is_nullable,
    case when typelem <> 0 then 'ARRAY' when typtype = 'e' then 'USER-DEFINED'
      else format_type(a.type, null) end as data_type,
    case when typname in ('varchar', 'bpchar') then nullif(modifier, -1) - 4 end
      as character_maximum_length,
    case when typcategory = 'S' then coalesce(4 * (nullif(modifier, -1) - 4), 1073741824) end
      as character_octet_length,
    case typname when 'int2' then 16 when 'int4' then 32 when 'int8' then 64 when 'float4' then 24
      when 'float8' then 53 when 'numeric' then (nullif(modifier, -1) - 4) >> 16 end
      as numeric_precision,
    case when typname = 'numeric' then 10 when typcategory = 'N' then 2 end
      as numeric_precision_radix,
    case when typname = 'numeric' then (nullif(modifier, -1) - 4) & 65535
      when typname ~ '^int[248]$' then 0 end as numeric_scale,
    case when typname = 'date' then 0
      when typcategory in ('D', 'T') then coalesce(nullif(modifier, -1), 6) end as datetime_precision,
    null::text as interval_type, null::text as character_set_name, null::text as collation_schema,
    null::text as collation_name, null::text as domain_catalog, null::text as domain_schema,
    null::text as domain_name, current_database() as udt_catalog, n.name as udt_schema,
    typname as udt_name, case identity when '' then 'NO' else 'YES' end as is_identity,
    case identity when 'a' then 'ALWAYS' when 'd' then 'BY DEFAULT' end as identity_generation,
    start::text as identity_start, increment::text as identity_increment,
    max::text as identity_maximum, min::text as identity_minimum,
    case when cycles then 'YES' else 'NO' end as identity_cycle, 'NEVER' as is_generated,
    null::text as generation_expression, case kind when 'r' then 'YES' else 'NO' end as is_updatable
  from pg_catalog.isochron_columns a join pg_catalog.isochron_relations c on c.oid = relation
    join pg_type t on t.oid = a.type join pg_catalog.isochron_schemas n on n.oid = typnamespace
    left join pg_depend d on deptype = 'i' and refobjid = relation and refobjsubid = place
    left join pg_catalog.isochron_sequences s on s.oid = objid
  where kind in ('r', 'v');

create view information_schema.sequences as
  select current_database() as sequence_catalog, schema_name as sequence_schema,
    name as sequence_name, format_type(type, null) as data_type,
    case type when 21 then 16 when 23 then 32 else 64 end as numeric_precision,
    2 as numeric_precision_radix, 0 as numeric_scale, start::text as start_value,
    min::text as minimum_value, max::text as maximum_value, increment::text as increment,
    case when cycles then 'YES' else 'NO' end as cycle_option
  from pg_catalog.isochron_sequences join pg_catalog.isochron_relations using (oid)
  where oid not in (select objid from pg_depend where deptype = 'i');

create view information_schema.table_constraints as
  select current_database() as constraint_catalog, schema_name as constraint_schema,
    c.name as constraint_name, current_database() as table_catalog, schema_name as table_schema,
    r.name as table_name,
    case c.kind when 'p' then 'PRIMARY KEY' when 'u' then 'UNIQUE' when 'f' then 'FOREIGN KEY'
      else 'CHECK' end as constraint_type,
    case when is_deferrable then 'YES' else 'NO' end as is_deferrable,
    case when is_deferred then 'YES' else 'NO' end as initially_deferred,
    case when c.enforced then 'YES' else 'NO' end as enforced
  from pg_catalog.isochron_constraints c join pg_catalog.isochron_relations r on r.oid = relation;

create view information_schema.key_column_usage as
  select current_database() as constraint_catalog, schema_name as constraint_schema,
    conname as constraint_name, current_database() as table_catalog, schema_name as table_schema,
    r.name as table_name, a.name as column_name,
    array_position(conkey, place::int2) as ordinal_position,
    array_position(indkey, confkey[array_position(conkey, place::int2)]) + 1
      as position_in_unique_constraint
  from pg_constraint join pg_catalog.isochron_relations r on r.oid = conrelid
    join pg_catalog.isochron_columns a on relation = conrelid and place = any (conkey)
    left join pg_index on indexrelid = conindid
  where contype <> 'c';

create view information_schema.constraint_column_usage as
  select current_database() as table_catalog, r.schema_name as table_schema, r.name as table_name,
    a.name as column_name, current_database() as constraint_catalog, n.name as constraint_schema,
    conname as constraint_name
  from pg_constraint join pg_catalog.isochron_schemas n on n.oid = connamespace
    join pg_catalog.isochron_relations r on r.oid = coalesce(nullif(confrelid, 0), conrelid)
    join pg_catalog.isochron_columns a on relation = r.oid and place = any (coalesce(confkey, conkey));

create view information_schema.referential_constraints as
  with actions (letter, words) as (values ('a', 'NO ACTION'), ('r', 'RESTRICT'), ('c', 'CASCADE'),
    ('n', 'SET NULL'), ('d', 'SET DEFAULT'))
  select current_database() as constraint_catalog, n.name as constraint_schema,
    conname as constraint_name, current_database() as unique_constraint_catalog,
    i.schema_name as unique_constraint_schema, i.name as unique_constraint_name,
    case confmatchtype when 'f' then 'FULL' else 'NONE' end as match_option,
    u.words as update_rule, d.words as delete_rule
  from pg_constraint join pg_catalog.isochron_schemas n on n.oid = connamespace
    join actions u on u.letter = confupdtype join actions d on d.letter = confdeltype
    left join pg_catalog.isochron_relations i on i.oid = conindid;

create view information_schema.check_constraints as
  select current_database() as constraint_catalog, n.name as constraint_schema,
    conname as constraint_name, '(' || conbin || ')' as check_clause
  from pg_constraint join pg_catalog.isochron_schemas n on n.oid = connamespace where contype = 'c';

create view information_schema.table_privileges as
  select owner_name as grantor, case grantee when 'public' then 'PUBLIC' else grantee end as grantee,
    current_database() as table_catalog, schema_name as table_schema, name as table_name,
    privilege as privilege_type, case when grantable then 'YES' else 'NO' end as is_grantable,
    case privilege when 'SELECT' then 'YES' else 'NO' end as with_hierarchy
  from pg_catalog.isochron_grants join pg_catalog.isochron_relations on oid = relation;

create view information_schema.role_table_grants as
  select * from information_schema.table_privileges;
