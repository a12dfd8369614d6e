-- PostgreSQL's catalogues, as far as drivers read them. PgCatalogue fills the first four tables.
-- These names are found before those of DuckDB's own imitation.
CREATE TABLE settings (name VARCHAR, setting VARCHAR);
CREATE TABLE types (oid INTEGER, name VARCHAR, bytes SMALLINT, spelling VARCHAR);
CREATE TABLE stored (oid INTEGER, path VARCHAR, kind VARCHAR);
CREATE TABLE fields (stored INTEGER, place SMALLINT, name VARCHAR, type INTEGER, modifier INTEGER);

CREATE TYPE name AS VARCHAR;
CREATE TYPE regclass AS INTEGER;
CREATE TYPE regtype AS VARCHAR;
CREATE MACRO current_setting(wanted) AS (SELECT setting FROM settings WHERE name = lower(wanted));
CREATE MACRO version() AS 'PostgreSQL ' || current_setting('server_version') || ' (deskfarm)';
CREATE MACRO "current_user"() AS current_setting('session_user');
CREATE MACRO "session_user"() AS current_setting('session_user');
CREATE MACRO pg_get_userbyid(id) AS current_setting('session_user');
CREATE MACRO "current_schema"() AS 'public';
CREATE MACRO current_schemas(implicit) AS ['public'];
CREATE MACRO current_database() AS 'deskfarm';
CREATE MACRO "current_catalog"() AS 'deskfarm';
CREATE MACRO pg_encoding_to_char(id) AS 'UTF8';
CREATE MACRO pg_table_is_visible(id) AS true;
CREATE MACRO pg_type_is_visible(id) AS true;
CREATE MACRO pg_get_expr(tree, id) AS NULL::VARCHAR, (tree, id, pretty) AS NULL::VARCHAR;
CREATE MACRO pg_get_serial_sequence(stored, field) AS NULL::VARCHAR;
CREATE MACRO pg_get_viewdef(id) AS NULL::VARCHAR, (id, pretty) AS NULL::VARCHAR;
CREATE MACRO array_upper(items, dimension) AS len(items);
CREATE MACRO pg_table_size(id) AS NULL::BIGINT;
CREATE MACRO to_regclass(wanted) AS (SELECT oid FROM stored WHERE wanted IN (path, '"' || path || '"'));
CREATE MACRO to_regtype(wanted) AS (SELECT oid FROM types WHERE wanted IN (name, spelling));
CREATE MACRO format_type(id, digits) AS
  (SELECT spelling FROM types listed WHERE listed.oid = id)
  || CASE WHEN digits > 0 THEN '(' || ((digits - 4) >> 16) || ',' || ((digits - 4) & 65535) || ')' ELSE '' END;

CREATE VIEW pg_settings AS FROM settings;
CREATE VIEW pg_database AS
  SELECT 1 AS oid, 'deskfarm' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
    true AS datallowconn, false AS datistemplate, NULL::VARCHAR[] AS datacl;
CREATE VIEW pg_namespace AS
  FROM (VALUES (11, 'pg_catalog', 10), (2200, 'public', 10)) t(oid, nspname, nspowner);
CREATE VIEW pg_am AS SELECT 2 AS oid, 'heap' AS amname;
CREATE VIEW pg_type AS
  SELECT oid, name AS typname, 11 AS typnamespace, bytes AS typlen, 'b' AS typtype, ',' AS typdelim, 0 AS typrelid,
    0 AS typelem, 0 AS typarray, name || 'in' AS typinput, false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod,
    0 AS typcollation, NULL::VARCHAR AS typdefault
  FROM types;
CREATE VIEW pg_class AS
  SELECT oid, path AS relname, 2200 AS relnamespace, kind AS relkind, 10 AS relowner, 2 AS relam, 0 AS reltablespace,
    0 AS reloftype, 0 AS reltoastrelid, 0 AS relchecks, 'p' AS relpersistence, 'd' AS relreplident,
    false AS relhasindex, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
    false AS relrowsecurity, false AS relforcerowsecurity, false AS relispartition, NULL::VARCHAR[] AS reloptions
  FROM stored;
CREATE VIEW pg_attribute AS
  SELECT stored AS attrelid, fields.name AS attname, type AS atttypid, bytes AS attlen, place AS attnum,
    modifier AS atttypmod, false AS attnotnull, false AS atthasdef, false AS attisdropped, '' AS attidentity,
    '' AS attgenerated, 0 AS attcollation, 'p' AS attstorage, '' AS attcompression, -1 AS attstattarget
  FROM fields JOIN types ON oid = type;
CREATE TABLE pg_attrdef (oid INTEGER, adrelid INTEGER, adnum SMALLINT, adbin VARCHAR);
CREATE TABLE pg_description (objoid INTEGER, classoid INTEGER, objsubid INTEGER, description VARCHAR);
CREATE TABLE pg_collation (oid INTEGER, collname VARCHAR, collnamespace INTEGER);
CREATE TABLE pg_sequence (
  seqrelid INTEGER, seqstart BIGINT, seqincrement BIGINT, seqmin BIGINT, seqmax BIGINT, seqcache BIGINT, seqcycle BOOLEAN);
CREATE TABLE pg_proc (oid INTEGER, proname VARCHAR, pronamespace INTEGER);
CREATE TABLE pg_opclass (oid INTEGER, opcname VARCHAR, opcdefault BOOLEAN);
CREATE VIEW pg_tables AS SELECT 'public' AS schemaname, path AS tablename FROM stored WHERE kind = 'r';
CREATE VIEW pg_views AS SELECT 'public' AS schemaname, path AS viewname FROM stored WHERE kind = 'v';

-- The information schema.
CREATE SCHEMA standard;
CREATE VIEW standard.schemata AS SELECT 'deskfarm' AS catalog_name, 'public' AS schema_name;
CREATE VIEW standard.tables AS
  SELECT 'deskfarm' AS table_catalog, 'public' AS table_schema, path AS table_name,
    if(kind = 'v', 'VIEW', 'BASE TABLE') AS table_type
  FROM main.stored;
CREATE VIEW standard.columns AS
  SELECT 'deskfarm' AS table_catalog, 'public' AS table_schema, path AS table_name, fields.name AS column_name,
    place::INTEGER AS ordinal_position, NULL::VARCHAR AS column_default, 'YES' AS is_nullable, spelling AS data_type,
    NULL::INTEGER AS character_maximum_length, (nullif(modifier, -1) - 4) >> 16 AS numeric_precision,
    (nullif(modifier, -1) - 4) & 65535 AS numeric_scale, types.name AS udt_name
  FROM main.fields JOIN main.stored s ON s.oid = fields.stored JOIN main.types ON types.oid = type;
