-- The parts of PostgreSQL's catalogs that psql, drivers and SQL tools read. A table here is always empty: it stands for
-- a kind of object that does not exist. The crossdock_* relations are defined by PostgresCatalog.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT schema_oid AS oid, schema_name AS nspname, owner_oid AS nspowner, NULL::text[] AS nspacl
FROM pg_catalog.crossdock_schemas;

CREATE VIEW pg_catalog.pg_class AS
SELECT relation_oid AS oid, relation_name AS relname, schema_oid AS relnamespace, owner_oid AS relowner,
       relation_kind AS relkind, 0::oid AS reltype, 0::oid AS reloftype, 0::oid AS relam, 0::oid AS reltablespace,
       0::oid AS reltoastrelid, 0 AS relpages, -1::real AS reltuples, 'p' AS relpersistence, 'd' AS relreplident,
       0::smallint AS relchecks, false AS relhasindex, false AS relhasrules, false AS relhastriggers,
       false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity, false AS relispartition,
       true AS relispopulated, NULL::text[] AS relacl, NULL::text[] AS reloptions, NULL::text AS relpartbound
FROM pg_catalog.crossdock_relations;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT relation_oid AS attrelid, column_name AS attname, column_number::smallint AS attnum, type_oid AS atttypid,
       type_modifier AS atttypmod, type_length::smallint AS attlen, NOT is_nullable AS attnotnull, false AS atthasdef,
       false AS attisdropped, true AS attislocal, '' AS attidentity, '' AS attgenerated, 'p' AS attstorage,
       '' AS attcompression, -1 AS attstattarget, 0 AS attndims, 0::oid AS attcollation, NULL::text[] AS attacl,
       NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions
FROM pg_catalog.crossdock_columns;

CREATE VIEW pg_catalog.pg_type AS
SELECT type_oid AS oid, type_name AS typname, 11::oid AS typnamespace, type_length::smallint AS typlen,
       CASE WHEN type_name = 'record' THEN 'p' ELSE 'b' END AS typtype, element_oid AS typelem, array_oid AS typarray,
       CASE WHEN element_oid = 0 THEN type_name || 'in' ELSE 'array_in' END AS typinput, ',' AS typdelim,
       CASE WHEN element_oid <> 0 THEN 'array_' WHEN type_name ~ '^(bool|bytea|int[248]|float[48]|text|bpchar|varchar|name|oid|char)$'
           THEN type_name ELSE type_name || '_' END || 'recv' AS typreceive,
       0::oid AS typrelid, 0::oid AS typbasetype, 0::oid AS typcollation, -1 AS typtypmod, false AS typnotnull,
       true AS typisdefined, NULL::text AS typdefault
FROM pg_catalog.crossdock_types;

CREATE VIEW pg_catalog.pg_roles AS
SELECT role_oid AS oid, role_name AS rolname, is_superuser AS rolsuper, true AS rolinherit, false AS rolcreaterole,
       false AS rolcreatedb, can_login AS rolcanlogin, false AS rolreplication, false AS rolbypassrls,
       connection_limit AS rolconnlimit, NULL::timestamptz AS rolvaliduntil
FROM pg_catalog.crossdock_roles;

CREATE VIEW pg_catalog.pg_user AS
SELECT role_name AS usename, role_oid AS usesysid, false AS usecreatedb, is_superuser AS usesuper
FROM pg_catalog.crossdock_roles WHERE can_login;

CREATE VIEW pg_catalog.pg_auth_members AS
SELECT NULL::oid AS oid, group_oid AS roleid, member_oid AS member, NULL::oid AS grantor, false AS admin_option,
       true AS inherit_option, false AS set_option
FROM pg_catalog.crossdock_memberships;

CREATE VIEW information_schema.table_privileges AS
SELECT owner_name AS grantor, CASE grantee WHEN 'public' THEN 'PUBLIC' ELSE grantee END AS grantee,
       current_database() AS table_catalog, schema_name AS table_schema, relation_name AS table_name, privilege_type,
       'NO' AS is_grantable
FROM pg_catalog.crossdock_grants WHERE relation_name IS NOT NULL AND grantee <> owner_name
UNION ALL
SELECT role_name, role_name, current_database(), schema_name, relation_name, privilege_type, 'YES'
FROM pg_catalog.crossdock_relations JOIN pg_catalog.crossdock_roles ON role_oid = owner_oid,
     (VALUES ('SELECT'), ('INSERT'), ('UPDATE'), ('DELETE'), ('TRUNCATE')) AS privileges(privilege_type);

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges
WHERE pg_has_role(grantor, 'USAGE') OR pg_has_role(grantee, 'USAGE');

CREATE VIEW pg_catalog.pg_description AS
SELECT object_oid AS objoid,
       CASE catalog_name WHEN 'pg_class' THEN 'pg_class'::regclass ELSE 'pg_namespace'::regclass END AS classoid,
       column_number AS objsubid, description
FROM pg_catalog.crossdock_comments;

CREATE VIEW pg_catalog.pg_stat_activity AS
SELECT 1::oid AS datid, current_database() AS datname, pid, role_oid AS usesysid, user_name AS usename, application_name,
       nullif(client_address, '<insufficient privilege>') AS client_addr, connected_at AS backend_start,
       transaction_started_at AS xact_start, statement_started_at AS query_start,
       nullif(state, '<insufficient privilege>') AS state, sql AS query, 'client backend' AS backend_type
FROM system.sessions LEFT JOIN pg_catalog.crossdock_roles ON role_name = user_name;

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT relation_oid AS relid, schema_name AS schemaname, relation_name AS relname, row_count AS n_live_tup,
       deleted_row_count AS n_dead_tup
FROM pg_catalog.crossdock_relations LEFT JOIN pg_catalog.crossdock_sizes USING (relation_oid)
WHERE relation_kind IN ('r', 'm');

-- A view's rule has the OID of the view.
CREATE VIEW pg_catalog.pg_rewrite AS
SELECT relation_oid AS oid, '_RETURN' AS rulename, relation_oid AS ev_class, '1' AS ev_type, 'O' AS ev_enabled, true AS is_instead
FROM pg_catalog.crossdock_relations WHERE relation_kind IN ('v', 'm') AND schema_name <> 'system';

CREATE VIEW pg_catalog.pg_depend AS
SELECT 2618::oid AS classid, objid, 0 AS objsubid, 1259::oid AS refclassid, refobjid, 0 AS refobjsubid, deptype
FROM (SELECT oid AS objid, ev_class AS refobjid, 'i' AS deptype FROM pg_catalog.pg_rewrite
      UNION ALL
      SELECT view_oid, input_oid, 'n' FROM pg_catalog.crossdock_view_references) AS dependencies;

CREATE VIEW pg_catalog.pg_database AS
SELECT 1::oid AS oid, current_database() AS datname, min(role_oid) AS datdba, 6 AS encoding, 'c' AS datlocprovider,
       'C' AS datcollate, 'C.UTF-8' AS datctype, NULL::text AS daticulocale, NULL::text AS daticurules,
       true AS datallowconn, false AS datistemplate, NULL::text[] AS datacl
FROM pg_catalog.crossdock_roles WHERE is_superuser;

CREATE VIEW pg_catalog.pg_settings AS
SELECT name, setting FROM pg_catalog.crossdock_settings UNION ALL VALUES ('max_index_keys', '32');

CREATE VIEW pg_catalog.pg_tables AS
SELECT schema_name AS schemaname, relation_name AS tablename, pg_get_userbyid(owner_oid) AS tableowner
FROM pg_catalog.crossdock_relations WHERE relation_kind = 'r';

CREATE VIEW pg_catalog.pg_views AS
SELECT schema_name AS schemaname, relation_name AS viewname, pg_get_userbyid(owner_oid) AS viewowner,
       view_definition AS definition
FROM pg_catalog.crossdock_relations WHERE relation_kind = 'v';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT schema_name AS schemaname, relation_name AS matviewname, pg_get_userbyid(owner_oid) AS matviewowner,
       view_definition AS definition
FROM pg_catalog.crossdock_relations WHERE relation_kind = 'm';

CREATE VIEW pg_catalog.pg_foreign_server AS SELECT 1::oid AS oid, 'kafka' AS srvname;

CREATE VIEW pg_catalog.pg_foreign_table AS
SELECT relation_oid AS ftrelid, 1::oid AS ftserver, NULL::text[] AS ftoptions
FROM pg_catalog.crossdock_relations WHERE relation_kind = 'f';

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, schema_name, pg_get_userbyid(owner_oid) AS schema_owner
FROM pg_catalog.crossdock_schemas;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, relation_name AS table_name,
       CASE relation_kind WHEN 'r' THEN 'BASE TABLE' WHEN 'f' THEN 'FOREIGN' ELSE 'VIEW' END AS table_type
FROM pg_catalog.crossdock_relations;

CREATE VIEW information_schema.routines AS
SELECT current_database() AS routine_catalog, schema_name AS routine_schema, function_name AS routine_name,
       'FUNCTION' AS routine_type, result_type AS data_type, body AS routine_definition
FROM pg_catalog.crossdock_functions;

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, relation_name AS table_name, view_definition
FROM pg_catalog.crossdock_relations WHERE relation_kind IN ('v', 'm');

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, relation_name AS table_name, column_name,
       column_number AS ordinal_position, NULL::text AS column_default,
       CASE WHEN is_nullable THEN 'YES' ELSE 'NO' END AS is_nullable,
       CASE WHEN element_oid = 0 THEN type_sql_name ELSE 'ARRAY' END AS data_type,
       NULL::integer AS character_maximum_length,
       CASE type_name WHEN 'numeric' THEN (nullif(type_modifier, -1) - 4) >> 16 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
           WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 END AS numeric_precision,
       CASE WHEN type_name = 'numeric' THEN (nullif(type_modifier, -1) - 4) & 65535
           WHEN type_name IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
       'pg_catalog' AS udt_schema, type_name AS udt_name
FROM pg_catalog.crossdock_columns
JOIN pg_catalog.crossdock_relations USING (relation_oid)
JOIN pg_catalog.crossdock_types USING (type_oid);

CREATE TABLE pg_catalog.pg_am (oid oid, amname text, amtype text);
CREATE TABLE pg_catalog.pg_attrdef (oid oid, adrelid oid, adnum smallint, adbin text);
CREATE TABLE pg_catalog.pg_collation (oid oid, collname text, collnamespace oid);
CREATE TABLE pg_catalog.pg_constraint (oid oid, conname text, connamespace oid, contype text, conrelid oid, conindid oid,
    contypid oid, conparentid oid, confrelid oid, confupdtype text, confdeltype text, condeferrable boolean,
    condeferred boolean, conkey smallint[], confkey smallint[], connoinherit boolean, conislocal boolean,
    coninhcount smallint, convalidated boolean);
CREATE TABLE pg_catalog.pg_enum (oid oid, enumtypid oid, enumsortorder real, enumlabel text);
CREATE TABLE pg_catalog.pg_extension (oid oid, extname text, extnamespace oid, extversion text);
CREATE TABLE pg_catalog.pg_index (indexrelid oid, indrelid oid, indisunique boolean, indisprimary boolean,
    indisclustered boolean, indisvalid boolean, indkey smallint[], indoption smallint[], indpred text,
    indexprs text, indnkeyatts smallint, indnatts smallint, indnullsnotdistinct boolean, indisreplident boolean,
    indclass oid[], indcollation oid[]);
CREATE TABLE pg_catalog.pg_inherits (inhrelid oid, inhparent oid, inhseqno integer, inhdetachpending boolean);
CREATE TABLE pg_catalog.pg_opclass (oid oid, opcname text, opcdefault boolean);
CREATE TABLE pg_catalog.pg_policy (oid oid, polname text, polrelid oid, polcmd text, polpermissive boolean, polroles oid[],
    polqual text, polwithcheck text);
CREATE TABLE pg_catalog.pg_proc (oid oid, proname text, pronamespace oid, prokind text, prorettype oid);
CREATE TABLE pg_catalog.pg_publication (oid oid, pubname text, puballtables boolean);
CREATE TABLE pg_catalog.pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_catalog.pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs smallint[]);
CREATE TABLE pg_catalog.pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);
CREATE TABLE pg_catalog.pg_sequence (seqrelid oid, seqstart bigint, seqincrement bigint, seqmax bigint, seqmin bigint,
    seqcache bigint, seqcycle boolean);
CREATE TABLE pg_catalog.pg_statistic_ext (oid oid, stxrelid oid, stxname text, stxnamespace oid, stxstattarget integer,
    stxkind text[]);
CREATE TABLE pg_catalog.pg_tablespace (oid oid, spcname text);
CREATE TABLE information_schema.key_column_usage (constraint_catalog text, constraint_schema text, constraint_name text,
    table_catalog text, table_schema text, table_name text, column_name text, ordinal_position integer);
CREATE TABLE information_schema.table_constraints (constraint_catalog text, constraint_schema text, constraint_name text,
    table_catalog text, table_schema text, table_name text, constraint_type text);
