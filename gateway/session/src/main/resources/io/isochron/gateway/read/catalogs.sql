-- PostgreSQL's catalogs, as far as its clients read them, over the relations of CatalogTable.
-- An oid is a bigint, and a name or a "char" is text. 10 is the oid of the administrator.

create view pg_catalog.pg_namespace as
  select oid, name as nspname, 10::oid as nspowner, null::text[] as nspacl
  from pg_catalog.isochron_schemas;

create view pg_catalog.pg_class as
  select oid, name as relname, schema as relnamespace, 0::oid as reltype, 0::oid as reloftype,
    owner as relowner, (case kind when 'r' then 2 when 'i' then 403 else 0 end)::oid as relam,
    0::oid as reltablespace, 0 as relpages, -1::float8 as reltuples, 0::oid as reltoastrelid,
    kind = 'r' as relhasindex, false as relisshared, 'p' as relpersistence, kind as relkind,
    width::int2 as relnatts, 0::int2 as relchecks, false as relhasrules, false as relhastriggers,
    false as relhassubclass, false as relrowsecurity, false as relforcerowsecurity,
    true as relispopulated, case kind when 'r' then 'd' else 'n' end as relreplident,
    false as relispartition, null::text[] as relacl, null::text[] as reloptions,
    null::text as relpartbound
  from pg_catalog.isochron_relations;

create view pg_catalog.pg_attribute as
  select relation as attrelid, name as attname, type as atttypid, -1 as attstattarget,
    size::int2 as attlen, place::int2 as attnum, 0 as attndims, modifier as atttypmod,
    case when size < 0 then 'x' else 'p' end as attstorage, '' as attcompression,
    not_null as attnotnull, default_value is not null as atthasdef, '' as attidentity,
    '' as attgenerated, false as attisdropped, true as attislocal, 0 as attinhcount,
    0::oid as attcollation, null::text[] as attacl, null::text[] as attoptions,
    null::text[] as attfdwoptions
  from pg_catalog.isochron_columns;

create view pg_catalog.pg_attrdef as
  select relation as adrelid, place::int2 as adnum, default_value as adbin
  from pg_catalog.isochron_columns where default_value is not null;

-- A key's index and its constraint have one oid, which follows the table's.
create view pg_catalog.pg_index as
  select oid as indexrelid, indexed as indrelid, width::int2 as indnatts, width::int2 as indnkeyatts,
    oid = indexed + 1 as indisunique, false as indnullsnotdistinct, oid = indexed + 1 as indisprimary,
    false as indisexclusion, true as indimmediate, false as indisclustered, true as indisvalid,
    true as indisready, false as indisreplident, key::int2[] as indkey,
    rtrim(repeat('0 ', width))::int2vector as indoption, null::text as indexprs, null::text as indpred,
    '{}'::oid[] as indclass
  from pg_catalog.isochron_relations where kind = 'i';

create view pg_catalog.pg_constraint as
  select oid + 1 as oid, name || '_pkey' as conname, schema as connamespace, 'p' as contype,
    false as condeferrable, false as condeferred, true as convalidated, oid as conrelid,
    0::oid as contypid, oid + 1 as conindid, 0::oid as conparentid, 0::oid as confrelid,
    ' ' as confupdtype, ' ' as confdeltype, ' ' as confmatchtype, true as conislocal,
    key::int2[] as conkey, null::int2[] as confkey
  from pg_catalog.isochron_relations where kind = 'r';

create view pg_catalog.pg_type as
  select oid, name as typname, 11::oid as typnamespace, 10::oid as typowner, size::int2 as typlen,
    'b' as typtype, ',' as typdelim, 0::oid as typrelid, element as typelem, array_type as typarray,
    case when element = 0 then name || 'in' else 'array_in' end as typinput, false as typnotnull,
    0::oid as typbasetype, -1 as typtypmod, 0 as typndims, 0::oid as typcollation,
    null::text as typdefault
  from pg_catalog.isochron_types;

create view pg_catalog.pg_am as
  select * from (values (2::oid, 'isochron', 't'), (403, 'btree', 'i')) am (oid, amname, amtype);

create view pg_catalog.pg_database as
  select 5::oid as oid, current_database() as datname, 10::oid as datdba, 6 as encoding,
    'c' as datlocprovider, false as datistemplate, true as datallowconn, -1 as datconnlimit,
    'C' as datcollate, 'C' as datctype, null::text as daticulocale, null::text[] as datacl;

create view pg_catalog.pg_roles as
  select name as rolname, superuser as rolsuper, true as rolinherit, false as rolcreaterole,
    false as rolcreatedb, true as rolcanlogin, false as rolreplication, -1 as rolconnlimit,
    null::timestamptz as rolvaliduntil, false as rolbypassrls, oid
  from pg_catalog.isochron_roles;

create view pg_catalog.pg_settings as
  select name, setting from pg_catalog.isochron_settings
  union all values ('max_index_keys', '32');

create view pg_catalog.pg_get_keywords as
  select word, 'R' as catcode from pg_catalog.isochron_keywords;

create view pg_catalog.pg_tables as
  select 'public' as schemaname, name as tablename, pg_get_userbyid(owner) as tableowner,
    null::text as tablespace, true as hasindexes, false as hasrules, false as hastriggers,
    false as rowsecurity
  from pg_catalog.isochron_relations where kind = 'r';

create view pg_catalog.pg_views as
  select nspname as schemaname, relname as viewname, pg_get_userbyid(relowner) as viewowner,
    pg_get_viewdef(c.oid) as definition
  from pg_class c join pg_namespace n on n.oid = relnamespace where relkind = 'v';

create view pg_catalog.pg_indexes as
  select 'public' as schemaname, t.name as tablename, i.name as indexname,
    null::text as tablespace, pg_get_indexdef(i.oid) as indexdef
  from pg_catalog.isochron_relations i join pg_catalog.isochron_relations t on t.oid = i.indexed;

create view information_schema.schemata as
  select current_database() as catalog_name, nspname as schema_name, 
    pg_get_userbyid(nspowner) as schema_owner
  from pg_namespace;

create view information_schema.tables as
  select current_database() as table_catalog, nspname as table_schema, relname as table_name,
    case relkind when 'r' then 'BASE TABLE' else 'VIEW' end as table_type,
    case relkind when 'r' then 'YES' else 'NO' end as is_insertable_into
  from pg_class c join pg_namespace n on n.oid = relnamespace where relkind <> 'i';

create view information_schema.views as
  select current_database() as table_catalog, schemaname as table_schema, viewname as table_name,
    definition as view_definition, 'NONE' as check_option, 'NO' as is_updatable
  from pg_views;

-- A type's modifier is 4 more than a length, or than a precision and a scale in 16 bits each.
create view information_schema.columns as
  select current_database() as table_catalog, nspname as table_schema, relname as table_name,
    a.name as column_name, place as ordinal_position, default_value as column_default,
    case when not_null then 'NO' else 'YES' end as is_nullable,
    case when typelem = 0 then format_type(type, null) else 'ARRAY' end as data_type,
    case typname when 'varchar' then nullif(modifier, -1) - 4 end as character_maximum_length,
    case typname when 'int2' then 16 when 'int4' then 32 when 'int8' then 64 when 'float8' then 53
      when 'numeric' then (nullif(modifier, -1) - 4) >> 16 end as numeric_precision,
    case when typname = 'numeric' then 10 when typname ~ '^(int[248]|float8)$' then 2 end
      as numeric_precision_radix,
    case when typname = 'numeric' then (nullif(modifier, -1) - 4) & 65535
      when typname ~ '^int[248]$' then 0 end as numeric_scale,
    case when typname = 'date' then 0 when typname ~ '^(timestamp|interval)' then 6 end
      as datetime_precision,
    null::text as collation_name, 'pg_catalog' as udt_schema, typname as udt_name,
    'NO' as is_identity, 'NEVER' as is_generated
  from pg_catalog.isochron_columns a join pg_class c on c.oid = relation
    join pg_namespace n on n.oid = relnamespace join pg_type t on t.oid = type
  where relkind <> 'i';

create view information_schema.table_constraints as
  select current_database() as constraint_catalog, 'public' as constraint_schema,
    name || '_pkey' as constraint_name, current_database() as table_catalog,
    'public' as table_schema, name as table_name, 'PRIMARY KEY' as constraint_type,
    'NO' as is_deferrable, 'NO' as initially_deferred
  from pg_catalog.isochron_relations where kind = 'r';

create view information_schema.key_column_usage as
  select current_database() as constraint_catalog, 'public' as constraint_schema,
    r.name || '_pkey' as constraint_name, current_database() as table_catalog,
    'public' as table_schema, r.name as table_name, a.name as column_name,
    place as ordinal_position, null::int as position_in_unique_constraint
  from pg_catalog.isochron_relations r join pg_catalog.isochron_columns a on relation = r.oid + 1
  where kind = 'r';

-- What Isochron has none of.

create view pg_catalog.pg_auth_members as
  select null::oid as roleid, null::oid as member where false;
create view pg_catalog.pg_collation as
  select null::oid as oid, null::text as collname where false;
create view pg_catalog.pg_description as
  select null::oid as objoid, null::oid as classoid, null::int as objsubid,
    null::text as description where false;
create view pg_catalog.pg_enum as
  select null::oid as oid, null::oid as enumtypid, null::text as enumlabel,
    null::float8 as enumsortorder where false;
create view pg_catalog.pg_inherits as
  select null::oid as inhrelid, null::oid as inhparent, null::int as inhseqno,
    null::bool as inhdetachpending where false;
create view pg_catalog.pg_opclass as
  select null::oid as oid, null::text as opcname, null::bool as opcdefault where false;
create view pg_catalog.pg_policy as
  select null::oid as oid, null::text as polname, null::oid as polrelid, null::text as polcmd,
    null::bool as polpermissive, null::oid[] as polroles, null::text as polqual,
    null::text as polwithcheck where false;
create view pg_catalog.pg_publication as
  select null::oid as oid, null::text as pubname, null::bool as puballtables where false;
create view pg_catalog.pg_publication_namespace as
  select null::oid as oid, null::oid as pnpubid, null::oid as pnnspid where false;
create view pg_catalog.pg_publication_rel as
  select null::oid as oid, null::oid as prpubid, null::oid as prrelid, null::text as prqual,
    null::int2[] as prattrs where false;
create view pg_catalog.pg_rewrite as
  select null::oid as oid, null::text as rulename, null::oid as ev_class where false;
create view pg_catalog.pg_sequence as
  select null::oid as seqrelid, null::oid as seqtypid, null::int8 as seqstart,
    null::int8 as seqincrement, null::int8 as seqmax, null::int8 as seqmin, null::int8 as seqcache,
    null::bool as seqcycle where false;
create view pg_catalog.pg_statistic_ext as
  select null::oid as oid, null::oid as stxrelid, null::text as stxname, null::oid as stxnamespace,
    null::int as stxstattarget, null::text[] as stxkind where false;
create view information_schema.sequences as
  select null::text as sequence_catalog, null::text as sequence_schema, null::text as sequence_name,
    null::text as data_type, null::text as start_value, null::text as minimum_value,
    null::text as maximum_value, null::text as increment, null::text as cycle_option where false;
