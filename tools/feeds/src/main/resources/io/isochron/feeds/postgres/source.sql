-- What the import asks of PostgreSQL's catalogs, in version 12 and later. A query selects from these,
-- after `given (schemas, excluded)`. Every name that they give is quoted as SQL needs it.
chosen AS (
  SELECT oid, nspname FROM pg_namespace, given
  WHERE CASE WHEN schemas = '{}' THEN nspname !~ '^pg_' AND nspname <> 'information_schema' ELSE nspname = ANY (schemas) END),

-- A partition belongs to the topmost table that is chosen. One whose DETACH has begun is a table of its own.
attached AS (
  SELECT inhrelid, inhparent, relnamespace FROM pg_inherits i JOIN pg_class p ON p.oid = inhparent
  WHERE relkind = 'p' AND NOT to_jsonb(i) @> '{"inhdetachpending": true}'),
partitions (oid) AS (
  SELECT inhrelid FROM attached WHERE relnamespace IN (SELECT oid FROM chosen)
  UNION
  SELECT inhrelid FROM attached JOIN partitions p ON p.oid = inhparent),
relations AS (
  SELECT c.oid, relkind, relhassubclass, relrowsecurity, reloptions, format('%I.%I', nspname, relname) AS name
  FROM pg_class c JOIN chosen n ON n.oid = relnamespace, given
  WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND NOT ARRAY[relname::text, nspname || '.' || relname] && excluded
    AND c.oid NOT IN (SELECT oid FROM partitions)),
tables AS (SELECT * FROM relations WHERE relkind IN ('r', 'p')),
members AS (
  SELECT oid AS root, oid, relkind FROM tables
  UNION ALL
  SELECT root, c.oid, c.relkind FROM members m JOIN attached ON inhparent = m.oid JOIN pg_class c ON c.oid = inhrelid),
locked AS (
  SELECT 'ONLY ' || oid::regclass, oid FROM members WHERE relkind <> 'f' AND has_table_privilege(oid, 'SELECT') ORDER BY oid),
heaps AS (
  SELECT t.name, m.oid::regclass,
    CASE WHEN current_setting('server_version_num')::int >= 140000 AND amname = 'heap'
      THEN pg_relation_size(m.oid) / current_setting('block_size')::int ELSE 0 END,
    pg_table_size(m.oid), greatest(reltuples, 0)::bigint, m.oid
  FROM members m JOIN tables t ON t.oid = root JOIN pg_class c ON c.oid = m.oid JOIN pg_am a ON a.oid = relam
  WHERE m.relkind = 'r' ORDER BY 2),

-- Each column under its domains, down to a type that is none.
layers AS (
  SELECT attrelid, attnum, atttypid AS type, atttypmod AS modifier, false AS required
  FROM pg_attribute WHERE attrelid IN (SELECT oid FROM tables) AND attnum > 0 AND NOT attisdropped
  UNION ALL
  SELECT attrelid, attnum, typbasetype, typtypmod, required OR typnotnull
  FROM layers JOIN pg_type t ON t.oid = type WHERE typtype = 'd'),
typed AS (
  SELECT t.name, attrelid, attnum, attname, attidentity, attgenerated, atttypid, attcollation,
    format('column %s.%I', t.name, attname) AS subject, format_type(atttypid, atttypmod) AS declared,
    attnotnull AND NOT EXISTS (
      SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'n' AND conkey = ARRAY[attnum] AND NOT convalidated) AS required,
    l.required AS required_by_domain, coalesce(e.oid, b.oid)::regtype AS element, e.oid IS NOT NULL AS is_array,
    CASE
      WHEN coalesce(e.oid, b.oid) = 'interval'::regtype
        OR coalesce(e.oid, b.oid) = 'numeric'::regtype AND ((modifier - 4) >> 16 > 38 OR (modifier - 4) & 65535 > (modifier - 4) >> 16)
        THEN format_type(b.oid, -1)
      WHEN coalesce(e.typtype, b.typtype) = 'e' AND b.typnamespace IN (SELECT oid FROM chosen)
        OR coalesce(e.oid, b.oid) = ANY (
          '{bool,int2,int4,int8,numeric,float4,float8,text,varchar,bpchar,date,time,timestamp,timestamptz,uuid,bytea,json,jsonb}'::regtype[])
        THEN format_type(b.oid, modifier)
    END AS kept
  FROM layers l JOIN pg_attribute USING (attrelid, attnum) JOIN tables t ON t.oid = attrelid
    JOIN pg_type b ON b.oid = type AND b.typtype <> 'd' LEFT JOIN pg_type e ON e.oid = b.typelem AND e.typarray = b.oid),
columns AS (
  SELECT name, attname, coalesce(kept, 'text'), required,
    CASE WHEN kept IS NULL THEN '' ELSE concat_ws(' OR ',
      CASE WHEN is_array THEN format('array_ndims(%1$I) > 1 OR array_lower(%1$I, 1) <> 1', attname) END,
      CASE WHEN element = ANY ('{numeric,date,timestamp,timestamptz,interval}'::regtype[])
        THEN format('%I::text ~ ''NaN|nfinity''', attname) END,
      CASE WHEN element = ANY ('{timestamp,timestamptz}'::regtype[])
        THEN format('''294247-01-01'' <= ' || CASE WHEN is_array THEN 'ANY (%I)' ELSE '%I' END, attname) END) END
  FROM typed ORDER BY attrelid, attnum),

-- What rests on a column that compares otherwise in the cluster, or on a parent that no longer has its children's rows.
unlike AS (
  SELECT classid, objid, min('it rests on ' || subject) AS reason
  FROM pg_depend JOIN typed ON refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum
  WHERE kept IS NULL OR attcollation IN (SELECT oid FROM pg_collation WHERE NOT collisdeterministic) GROUP BY 1, 2),
parents AS (SELECT * FROM tables t WHERE relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = t.oid)),

enums AS (
  SELECT format_type(t.oid, -1), array_to_string(ARRAY(
    SELECT '''' || replace(enumlabel, '''', '''''') || '''' FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder), ', ')
  FROM pg_type t WHERE typtype = 'e' AND typnamespace IN (SELECT oid FROM chosen) ORDER BY 1),
keys AS (
  SELECT t.name, coalesce('CONSTRAINT ' || quote_ident(conname) || ' ' || pg_get_constraintdef(c.oid), '')
  FROM tables t LEFT JOIN pg_constraint c ON conrelid = t.oid AND contype = 'p' ORDER BY t.name COLLATE "C"),
sequences AS (
  SELECT r.name, seqrelid, deptype, c.name AS owner, attname, attidentity, has_sequence_privilege(seqrelid, 'SELECT') AS is_readable,
    format_type(seqtypid, -1) AS type,
    format('INCREMENT BY %s MINVALUE %s MAXVALUE %s START WITH %s CACHE %s %sCYCLE',
      seqincrement, seqmin, seqmax, seqstart, seqcache, CASE WHEN NOT seqcycle THEN 'NO ' END) AS options
  FROM pg_sequence JOIN relations r ON r.oid = seqrelid
    LEFT JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = seqrelid AND refobjsubid > 0 AND deptype IN ('a', 'i')
    LEFT JOIN typed c ON attrelid = refobjid AND attnum = refobjsubid
  -- It goes with the table that owns it, unless an imported one draws on it.
  WHERE deptype IS NULL OR c.name IS NOT NULL OR deptype = 'a' AND (refobjid IN (SELECT oid FROM members) OR seqrelid IN (
    SELECT d.refobjid FROM pg_depend d JOIN pg_attrdef f ON f.oid = d.objid
    WHERE d.classid = 'pg_attrdef'::regclass AND d.refclassid = 'pg_class'::regclass AND adrelid IN (SELECT oid FROM tables)))),
numberings AS (
  SELECT name, owner,
    CASE WHEN deptype = 'i'
      THEN format('ALTER TABLE %s ALTER %I ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)',
        owner, attname, CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, name, options)
      ELSE format('CREATE SEQUENCE %s AS %s %s', name, type, options) || coalesce(' OWNED BY ' || owner || '.' || quote_ident(attname), '')
    END,
    seqrelid
  FROM sequences WHERE is_readable ORDER BY 1),

-- What is defined once the rows are in: its name, its table, its SQL, and any reason not to try it.
finishing (place, subject, owner, sql, reason) AS (
  SELECT 1, 'the default of ' || subject, name, format('ALTER TABLE %s ALTER %I SET DEFAULT %s', name, attname, expression), NULL
  FROM typed JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum,
    coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(typdefaultbin, 0)) AS expression
  WHERE attgenerated = '' AND attidentity = '' AND expression IS NOT NULL
  UNION ALL
  SELECT 1, 'NOT NULL of ' || subject, name, format('ALTER TABLE %s ALTER %I SET NOT NULL', name, attname), NULL
  FROM typed WHERE required_by_domain AND NOT required
  UNION ALL
  SELECT CASE contype WHEN 'f' THEN 4 ELSE 2 END, format('constraint %I of %s', conname, name), name,
    format('ALTER TABLE %s ADD CONSTRAINT %I %s', name, conname, pg_get_constraintdef(c.oid)),
    coalesce(reason, CASE WHEN contype = 'f' AND confrelid NOT IN (SELECT oid FROM tables)
      THEN 'it refers to ' || confrelid::regclass || ', which is not imported as a table' END)
  FROM pg_constraint c JOIN tables t ON t.oid = conrelid
    LEFT JOIN unlike ON classid = 'pg_constraint'::regclass AND objid = c.oid, given
  WHERE contype IN ('c', 'u', 'f', 'x') AND conname <> ALL (excluded)
    AND NOT EXISTS (SELECT FROM pg_constraint p WHERE p.oid = c.conparentid AND p.conrelid = c.conrelid)
  UNION ALL
  SELECT 3, 'index ' || indexrelid::regclass, name, pg_get_indexdef(indexrelid),
    CASE WHEN NOT indisvalid THEN 'it is not valid in the source' WHEN indisunique OR indpred IS NOT NULL THEN reason END
  FROM pg_index JOIN tables t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid
    LEFT JOIN unlike ON classid = 'pg_class'::regclass AND objid = indexrelid, given
  WHERE relname <> ALL (excluded) AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid AND contype IN ('p', 'u', 'x'))
  UNION ALL
  SELECT 5, 'view ' || name, '',
    format('CREATE VIEW %s %s AS %s', name, 'WITH (' || array_to_string(reloptions, ', ') || ')', rtrim(pg_get_viewdef(v.oid), ';'))
      || coalesce('; COMMENT ON VIEW ' || name || ' IS ''' || replace(obj_description(v.oid, 'pg_class'), '''', '''''') || '''', ''),
    coalesce(reason, (
      SELECT min('it reads ' || refobjid::regclass || CASE WHEN refobjid IN (SELECT oid FROM parents)
        THEN ', which others inherit from' ELSE ', which is not imported' END)
      FROM pg_depend d WHERE d.classid = 'pg_rewrite'::regclass AND d.objid = w.oid AND refclassid = 'pg_class'::regclass
        AND (refobjid IN (SELECT oid FROM parents) OR refobjid NOT IN (SELECT oid FROM relations WHERE relkind NOT IN ('m', 'f')))))
  FROM relations v JOIN pg_rewrite w ON ev_class = v.oid AND rulename = '_RETURN'
    LEFT JOIN unlike ON classid = 'pg_rewrite'::regclass AND objid = w.oid
  WHERE relkind = 'v'
  UNION ALL
  SELECT 6, 'the comment on ' || commented, t.name,
    format('COMMENT ON %s IS ''%s''', commented, replace(description, '''', '''''')), NULL
  FROM pg_description JOIN tables t ON t.oid = objoid LEFT JOIN typed ON attrelid = objoid AND attnum = objsubid,
    coalesce(subject, 'table ' || t.name) AS commented
  WHERE classoid = 'pg_class'::regclass),
steps AS (SELECT subject, owner, sql, reason FROM finishing ORDER BY place, subject),

-- What makes a true copy impossible.
obstacles AS (
  SELECT 'table ' || name || ': ' || CASE
      WHEN m.relkind = 'f' THEN 'its partition ' || m.oid::regclass || ' is a foreign table, which is in no snapshot'
      WHEN row_security_active(m.oid) THEN 'row security can hide rows of ' || m.oid::regclass || ' from this user'
      ELSE 'this user may not read ' || m.oid::regclass END
  FROM members m JOIN tables t ON t.oid = root
  WHERE m.relkind = 'f' OR row_security_active(m.oid) OR NOT has_table_privilege(m.oid, 'SELECT')
  UNION ALL
  SELECT 'table ' || name || ': it has no columns' FROM tables WHERE oid NOT IN (SELECT attrelid FROM layers)
  UNION ALL
  SELECT 'sequence ' || name || ': this user may not read its position' FROM sequences WHERE NOT is_readable
  UNION ALL
  SELECT format('schema %I: the source has none of that name', wanted) FROM given, unnest(schemas) AS wanted
  WHERE wanted NOT IN (SELECT nspname FROM chosen)
  UNION ALL
  SELECT format('--exclude %s: the source has no table, view, sequence, index or constraint of that name, partitions aside', unwanted)
  FROM given, unnest(excluded) AS unwanted
  WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conname = unwanted AND contype IN ('c', 'u', 'f', 'x'))
    AND NOT EXISTS (SELECT FROM pg_class JOIN chosen n ON n.oid = relnamespace
      WHERE pg_class.oid NOT IN (SELECT oid FROM partitions) AND (unwanted = relname OR unwanted = nspname || '.' || relname AND relkind NOT IN ('i', 'I')))
  ORDER BY 1),

-- What is known to differ without asking the cluster.
differences AS (
  SELECT format('%s: %s becomes %s, %s', subject, declared, coalesce(kept, 'text'), CASE
      WHEN kept IS NULL THEN 'with each value as PostgreSQL prints it, and is compared as text'
      ELSE 'with the same values, and without that type''s checks or rounding' END)
  FROM typed WHERE kept IS DISTINCT FROM declared
  UNION ALL
  SELECT subject || ': its values are copied, but are no longer generated' FROM typed WHERE attgenerated <> ''
  UNION ALL
  SELECT format('table %s: NOT NULL of %I is left out, since it is not valid in the source', name, attname)
  FROM typed JOIN pg_constraint ON conrelid = attrelid AND contype = 'n' AND conkey = ARRAY[attnum] AND NOT convalidated
  UNION ALL
  SELECT format('collation %s, as of %s: text is compared and sorted by its bytes, also in keys, checks and views',
    CASE collname WHEN 'default' THEN 'of the database' ELSE quote_ident(collname) END, min(subject))
  FROM typed JOIN pg_collation c ON c.oid = attcollation JOIN pg_database d ON datname = current_database()
  WHERE CASE collname WHEN 'default' THEN datcollate NOT IN ('C', 'POSIX') OR to_jsonb(d) ->> 'datlocprovider' <> 'c'
    ELSE collname NOT IN ('C', 'POSIX') END
  GROUP BY collname
  UNION ALL
  SELECT 'table ' || name || ': its partitions become one table, without their own constraints, indexes and triggers' FROM tables WHERE relkind = 'p'
  UNION ALL
  SELECT 'table ' || name || ': it gets only its own rows, and not those of the tables that inherit from it' FROM parents
  UNION ALL
  SELECT 'table ' || name || ': row security is left out, so whoever may read it sees every row' FROM tables WHERE relrowsecurity
  UNION ALL
  SELECT CASE relkind WHEN 'm' THEN 'materialized view ' ELSE 'foreign table ' END || name || ' is left out' FROM relations WHERE relkind IN ('m', 'f')
  UNION ALL
  SELECT format('trigger %I of %s is left out', tgname, name) FROM pg_trigger JOIN relations r ON r.oid = tgrelid WHERE NOT tgisinternal
  UNION ALL
  SELECT format('rule %I of %s is left out', rulename, name) FROM pg_rewrite JOIN relations r ON r.oid = ev_class WHERE rulename <> '_RETURN'
  UNION ALL
  SELECT 'function ' || p.oid::regprocedure || ' is left out' FROM pg_proc p
  WHERE pronamespace IN (SELECT oid FROM chosen)
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype IN ('e', 'i'))
  UNION ALL
  SELECT format('extension %I is left out', extname) FROM pg_extension WHERE extnamespace IN (SELECT oid FROM chosen)
  UNION ALL
  SELECT 'large objects are left out' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
  ORDER BY 1)
