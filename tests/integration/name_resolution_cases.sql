CREATE TABLE items (id int PRIMARY KEY); CREATE SCHEMA other; CREATE TABLE other.items (id int); INSERT INTO items VALUES (1)
SELECT public.items.id, public.items.* FROM items
SELECT public.item.id FROM items item
SELECT public.items.id FROM items items
SELECT public.item.* FROM items item
SELECT other.items.id FROM items
SELECT public.listed.id FROM (SELECT 1 AS id) listed
SELECT (SELECT public.items.id) FROM items
UPDATE items SET id = public.items.id WHERE public.items.id = 1 RETURNING public.items.id
UPDATE items items SET id = public.items.id
DELETE FROM items item USING other.items WHERE public.item.id = other.items.id
DELETE FROM items item USING other.items WHERE item.id = other.items.id
INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET id = public.excluded.id
INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET id = public.items.id
CREATE TABLE bounds (xmin int)
ALTER TABLE items ADD COLUMN ctid int
ALTER TABLE items RENAME id TO tableoid
SELECT E'\u12'
SELECT E'\U0012'
SELECT U&'\12'
CREATE TABLE tables (table_name text); CREATE TABLE public.pg_namespace (nspname text); INSERT INTO tables VALUES ('own')
SET search_path = information_schema, public
SELECT current_schema()::text, current_schemas(true), current_schemas(false)
SELECT table_name::text FROM tables WHERE table_name IN ('own', 'items')
SELECT count(*) FROM items JOIN tables ON table_name = 'own'
SELECT 'tables'::regclass::text, 'public.tables'::regclass::text, count(*) > 0 FROM pg_namespace
SET search_path = public, information_schema
SELECT table_name::text FROM tables WHERE table_name IN ('own', 'items')
SELECT 'information_schema.tables'::regclass::text, 'information_schema.columns'::regclass::text
SELECT count(*) FROM columns WHERE table_name = 'items'
SET search_path = pg_catalog, public
SELECT current_schema()::text, current_schemas(true), count(*) > 0 FROM pg_namespace
SELECT * FROM items
SET search_path = public, pg_catalog
INSERT INTO pg_namespace VALUES ('own')
SELECT current_schemas(true), 'pg_catalog.pg_namespace'::regclass::text, * FROM pg_namespace
PREPARE count_schemas AS SELECT count(*) = 1 FROM pg_namespace
EXECUTE count_schemas
RESET search_path
EXECUTE count_schemas
SET search_path = public, pg_catalog
EXECUTE count_schemas
DROP TABLE pg_namespace
EXECUTE count_schemas
RESET search_path; DROP SCHEMA other CASCADE
