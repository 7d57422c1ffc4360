-- PostgreSQL's catalogs, as far as its clients read them, over the relations of CatalogTable.
-- An oid is a bigint, and a name, a "char" or an aclitem is text. 10 is the oid of the administrator.
-- A first column named tableoid gives the view PostgreSQL's oid, and * leaves it out.

create view pg_catalog.pg_namespace as
  select 2615::oid as tableoid, oid, name as nspname, owner as nspowner, acl::text[] as nspacl
  from pg_catalog.isochron_schemas;

-- relhastriggers is set at both ends of a foreign key, even where the user cannot see the other end.
create view pg_catalog.pg_class as
  select 1259::oid as tableoid, oid, name as relname, schema as relnamespace, 0::oid as reltype,
    0::oid as reloftype, owner as relowner,
    (case kind when 'r' then 2 when 'i' then 403 else 0 end)::oid as relam, 0::oid as relfilenode,
    0::oid as reltablespace, 0 as relpages, -1::float8 as reltuples, 0 as relallvisible,
    0::oid as reltoastrelid, has_index as relhasindex, false as relisshared,
    case when left(schema_name, 8) = 'pg_temp_' then 't' else 'p' end as relpersistence,
    kind as relkind, width::int2 as relnatts, checks::int2 as relchecks, kind in ('v', 'm') as relhasrules,
    has_foreign_keys as relhastriggers, false as relhassubclass, false as relrowsecurity,
    false as relforcerowsecurity, true as relispopulated,
    case when kind in ('r', 'm') then 'd' else 'n' end as relreplident, false as relispartition,
    0::oid as relrewrite, 0::oid as relfrozenxid, 0::oid as relminmxid, acl::text[] as relacl,
    null::text[] as reloptions, null::text as relpartbound
  from pg_catalog.isochron_relations;

create view pg_catalog.pg_attribute as
  select 1249::oid as tableoid, relation as attrelid, name as attname, type as atttypid,
    -1 as attstattarget, size::int2 as attlen, place::int2 as attnum, 0 as attndims,
    modifier as atttypmod, size between 1 and 8 as attbyval, 'i' as attalign,
    case when size < 0 then 'x' else 'p' end as attstorage, '' as attcompression,
    not_null as attnotnull, default_value is not null as atthasdef, false as atthasmissing,
    identity as attidentity, '' as attgenerated, false as attisdropped, true as attislocal,
    0 as attinhcount, 0::oid as attcollation, null::text[] as attacl, null::text[] as attoptions,
    null::text[] as attfdwoptions, null::text as attmissingval
  from pg_catalog.isochron_columns;

create view pg_catalog.pg_attrdef as
  select 2604::oid as tableoid, default_oid as oid, relation as adrelid, place::int2 as adnum,
    default_value as adbin
  from pg_catalog.isochron_columns where default_value is not null;

create view pg_catalog.pg_index as
  select 2610::oid as tableoid, oid as indexrelid, relation as indrelid, width::int2 as indnatts,
    width::int2 as indnkeyatts, is_unique as indisunique, nulls_equal as indnullsnotdistinct,
    is_primary as indisprimary, false as indisexclusion, immediate as indimmediate,
    false as indisclustered, true as indisvalid, false as indcheckxmin, true as indisready,
    true as indislive, false as indisreplident, key::int2vector as indkey,
    rtrim(repeat('0 ', width))::int2vector as indcollation,
    rtrim(repeat('0 ', width))::int2vector as indclass,
    rtrim(repeat('0 ', width))::int2vector as indoption, null::text as indexprs,
    predicate as indpred
  from pg_catalog.isochron_indexes;

create view pg_catalog.pg_constraint as
  select 2606::oid as tableoid, oid, name as conname, schema as connamespace, kind as contype,
    is_deferrable as condeferrable, is_deferred as condeferred,
    enforced as conenforced, validated as convalidated,
    relation as conrelid, 0::oid as contypid, index as conindid, 0::oid as conparentid,
    parent as confrelid, on_update as confupdtype, on_delete as confdeltype,
    match as confmatchtype, true as conislocal, 0 as coninhcount, kind <> 'c' as connoinherit,
    key::int2[] as conkey, parent_key::int2[] as confkey, null::int2[] as confdelsetcols,
    condition as conbin
  from pg_catalog.isochron_constraints;

create view pg_catalog.pg_sequence as
  select 2224::oid as tableoid, oid as seqrelid, type as seqtypid, start as seqstart,
    increment as seqincrement, max as seqmax, min as seqmin, cache as seqcache, cycles as seqcycle
  from pg_catalog.isochron_sequences;

create view pg_catalog.pg_rewrite as
  select 2618::oid as tableoid, oid, '_RETURN' as rulename, oid as ev_class, '1' as ev_type,
    'O' as ev_enabled, true as is_instead
  from pg_catalog.isochron_relations where kind in ('v', 'm') and oid >= 16384;

create view pg_catalog.pg_depend as
  select 2608::oid as tableoid, * from pg_catalog.isochron_dependencies;

create view pg_catalog.pg_description as
  select 2609::oid as tableoid, * from pg_catalog.isochron_descriptions;

create view pg_catalog.pg_type as
  select 1247::oid as tableoid, oid, name as typname, schema as typnamespace, owner as typowner,
    size::int2 as typlen, size between 1 and 8 as typbyval,
    case when is_enum then 'e' else 'b' end as typtype,
    case when element <> 0 then 'A' when is_enum then 'E'
      when name = 'bool' then 'B' when name = 'interval' then 'T'
      when name ~ '^(int|float|numeric)' then 'N' when name ~ '^(date|time)' then 'D'
      when name ~ '(char|text|name)$' then 'S' else 'U' end as typcategory,
    false as typispreferred, true as typisdefined, ',' as typdelim, 0::oid as typrelid,
    element as typelem, array_type as typarray,
    stem || 'in' as typinput, stem || 'out' as typoutput, stem || 'recv' as typreceive,
    stem || 'send' as typsend, 'i' as typalign,
    case when size < 0 then 'x' else 'p' end as typstorage, false as typnotnull,
    0::oid as typbasetype, -1 as typtypmod, 0 as typndims, 0::oid as typcollation,
    null::text as typdefault, null::text[] as typacl
  from (
    select *, case when is_enum then 'enum_' when element <> 0 then 'array_'
      when name ~ '^(numeric|date|time|interval|uuid|json)' then name || '_' else name end as stem
    from pg_catalog.isochron_types) types;

create view pg_catalog.pg_enum as
  select 3501::oid as tableoid, oid, type as enumtypid, place::real as enumsortorder,
    label as enumlabel
  from pg_catalog.isochron_labels;

create view pg_catalog.pg_am as
  select 2601::oid as tableoid, *
  from (values (2::oid, 'heap', '-', 't'), (403, 'btree', '-', 'i')) am (oid, amname, amhandler, amtype);

create view pg_catalog.pg_extension as
  select 3079::oid as tableoid, 2203::oid as oid, 'isochron' as extname, 10::oid as extowner,
    11::oid as extnamespace, false as extrelocatable, '1.0' as extversion,
    null::oid[] as extconfig, null::text[] as extcondition;

create view pg_catalog.pg_available_extensions as
  select extname as name, extversion as default_version, extversion as installed_version,
    'The schema sys' as comment
  from pg_extension;

create view pg_catalog.pg_tablespace as
  select 1213::oid as tableoid, 1663::oid as oid, 'pg_default' as spcname, 10::oid as spcowner,
    null::text[] as spcacl, null::text[] as spcoptions;

create view pg_catalog.pg_database as
  select 1262::oid as tableoid, 5::oid as oid, current_database() as datname, 10::oid as datdba,
    6 as encoding, 'c' as datlocprovider, false as datistemplate, true as datallowconn,
    -1 as datconnlimit, 0::oid as datfrozenxid, 0::oid as datminmxid, 1663::oid as dattablespace,
    'C' as datcollate, 'C' as datctype, null::text as daticulocale, null::text as datcollversion,
    null::text[] as datacl;

create view pg_catalog.pg_roles as
  select name as rolname, superuser as rolsuper, true as rolinherit, false as rolcreaterole,
    false as rolcreatedb, login as rolcanlogin, false as rolreplication, connections as rolconnlimit,
    '********' as rolpassword, null::timestamptz as rolvaliduntil, false as rolbypassrls,
    settings::text[] as rolconfig, oid
  from pg_catalog.isochron_roles;

create view pg_catalog.pg_user as
  select rolname as usename, oid as usesysid, rolcreatedb as usecreatedb, rolsuper as usesuper,
    rolreplication as userepl, rolbypassrls as usebypassrls, rolpassword as passwd,
    rolvaliduntil as valuntil, rolconfig as useconfig
  from pg_roles where rolcanlogin;

create view pg_catalog.pg_auth_members as
  select 1261::oid as tableoid, roleid, member, 10::oid as grantor, false as admin_option
  from pg_catalog.isochron_members;

create view pg_catalog.pg_db_role_setting as
  select 2964::oid as tableoid, 0::oid as setdatabase, oid as setrole, rolconfig as setconfig
  from pg_roles where rolconfig is not null;

create view pg_catalog.pg_default_acl as
  select 826::oid as tableoid, oid, creator as defaclrole, schema as defaclnamespace,
    kind as defaclobjtype, acl::text[] as defaclacl
  from pg_catalog.isochron_default_grants;

create view pg_catalog.pg_settings as
  select name, setting from pg_catalog.isochron_settings;

create view pg_catalog.pg_get_keywords as
  select word, 'R' as catcode from pg_catalog.isochron_keywords;

create view pg_catalog.pg_stat_activity as
  select 5::oid as datid, current_database() as datname, pid, null::int as leader_pid,
    r.oid as usesysid, usename, application_name, client_addr, null::text as client_hostname,
    client_port, backend_start, xact_start, query_start, state_change,
    case when wait_event = 'ReportTurn' then 'IPC' when wait_event is not null then 'Lock'
      when state <> 'active' then 'Client' end
      as wait_event_type,
    case when state = 'active' then wait_event else 'ClientRead' end as wait_event, state,
    write_id as backend_xid, null::int8 as backend_xmin, null::int8 as query_id, query,
    'client backend' as backend_type, gateway
  from pg_catalog.isochron_sessions left join pg_catalog.isochron_roles r on r.name = usename;

create view pg_catalog.pg_locks as
  select locktype, 5::oid as database, relation, null::int as page, null::int2 as tuple,
    null::text as virtualxid, null::int8 as transactionid, classid, objid, objsubid::int2 as objsubid,
    null::text as virtualtransaction, pid, mode, granted, false as fastpath,
    null::timestamptz as waitstart
  from pg_catalog.isochron_locks;

create view pg_catalog.pg_tables as
  select schema_name as schemaname, name as tablename, owner_name as tableowner,
    null::text as tablespace, has_index as hasindexes, false as hasrules, false as hastriggers,
    false as rowsecurity
  from pg_catalog.isochron_relations where kind = 'r';

create view pg_catalog.pg_views as
  select schema_name as schemaname, name as viewname, owner_name as viewowner,
    pg_get_viewdef(oid) as definition
  from pg_catalog.isochron_relations where kind = 'v';

create view pg_catalog.pg_matviews as
  select schema_name as schemaname, name as matviewname, owner_name as matviewowner,
    null::text as tablespace, false as hasindexes, true as ispopulated,
    pg_get_viewdef(oid) as definition
  from pg_catalog.isochron_relations where kind = 'm';

create view pg_catalog.pg_indexes as
  select t.schema_name as schemaname, t.name as tablename, r.name as indexname,
    null::text as tablespace, pg_get_indexdef(i.oid) as indexdef
  from pg_catalog.isochron_indexes i join pg_catalog.isochron_relations r on r.oid = i.oid
    join pg_catalog.isochron_relations t on t.oid = i.relation;

create view pg_catalog.pg_sequences as
  select schema_name as schemaname, name as sequencename, owner_name as sequenceowner,
    format_type(type, null) as data_type, start as start_value, min as min_value, max as max_value,
    increment as increment_by, cycles as cycle, cache as cache_size,
    case when is_called then last_value end as last_value
  from pg_catalog.isochron_sequences join pg_catalog.isochron_relations using (oid);
