CREATE TYPE state AS ENUM ('open', 'closed')
CREATE SEQUENCE numbers
CREATE SCHEMA archive
CREATE TABLE accounts (id int PRIMARY KEY, spare int, name varchar(9), state state, opened timestamptz)
CREATE TABLE entries (id int PRIMARY KEY, account int, amount numeric(8, 2), note text)
INSERT INTO accounts VALUES (1, 0, 'cash', 'open', '2024-01-01'), (2, 0, 'fees', 'closed', '2024-01-02'), (3, 0, NULL, NULL, NULL)
INSERT INTO entries VALUES (1, 1, 5, 'a'), (2, 1, -2, NULL), (3, 2, 7, 'c'), (4, NULL, 1, 'd')
CREATE VIEW credits AS SELECT * FROM entries WHERE amount > 0 -- a comment
CREATE VIEW credits AS SELECT 1
CREATE VIEW entries AS SELECT 1
CREATE VIEW state AS SELECT 1
CREATE OR REPLACE VIEW entries AS SELECT 1
CREATE TABLE credits (a int)
CREATE VIEW invalid AS SELECT 1 AS a, 2 AS a
CREATE VIEW invalid (a, b) AS SELECT 1
CREATE VIEW invalid AS SELECT absent FROM entries
CREATE VIEW invalid AS SELECT * FROM absent
CREATE VIEW invalid AS SELECT $1
CREATE VIEW invalid AS WITH d AS (DELETE FROM entries RETURNING id) SELECT * FROM d
CREATE VIEW absent.invalid AS SELECT 1
CREATE VIEW totals (key, total) AS SELECT account, sum(amount), count(*) FROM credits GROUP BY account
CREATE VIEW summary AS SELECT a.id, name, total, 'x' AS literal FROM accounts AS a LEFT JOIN totals ON key = a.id ORDER BY 1 DESC LIMIT 2
CREATE VIEW by_key AS SELECT a.id, a.name, count(*) FROM accounts a JOIN entries e ON account = a.id GROUP BY a.id
CREATE VIEW open_accounts AS SELECT public.accounts.id, 'closed'::state::text AS other, (ARRAY['open']::public.state[])::text AS list FROM public.accounts WHERE state IN ('open') OR state = ANY ('{open}')
CREATE VIEW early AS SELECT id FROM accounts WHERE opened < '2024-01-01 12:00' OR opened BETWEEN'2030-01-01'AND'2031-01-01'
CREATE VIEW numbered AS SELECT nextval('numbers') AS number
CREATE VIEW archive.as AS SELECT*FROM"entries"NATURAL JOIN(SELECT id, name FROM accounts)"A"
CREATE VIEW correlated AS SELECT (SELECT max(amount) FROM entries WHERE account = a.id AND name IS NOT NULL) FROM ONLY accounts a
CREATE VIEW hidden AS WITH journal AS (SELECT 1 AS id) SELECT e.x, e.y FROM entries e (x, y) JOIN journal ON x = journal.id
CREATE VIEW relations AS SELECT relname FROM pg_class WHERE oid = 'entries'::regclass
CREATE VIEW constants AS VALUES (1, 'a'), (2, NULL) UNION ALL SELECT * FROM (SELECT 3, 'c' AS c) s (a, b)
CREATE VIEW documents AS SELECT row_to_json(e)::text AS entry, name FROM entries e (x) JOIN accounts a ON a.id = account
CREATE VIEW nothing AS SELECT FROM entries
READ VIEWS
SELECT * FROM summary s (x) JOIN credits ON credits.account = x WHERE public.credits.amount > 1
WITH entries AS (SELECT 1), credits AS (SELECT 2) SELECT * FROM totals
SELECT id, (SELECT count(*) FROM credits WHERE credits.account = a.id) FROM accounts a
SELECT row_to_json(t) FROM totals t
SELECT row_to_json(t), to_jsonb(e.*), row_to_json(s) FROM totals t (a), entries e (b, c), (SELECT 1 AS one) s (d)
INSERT INTO entries SELECT id + 10, account, amount, 'copy' FROM credits RETURNING *
UPDATE entries SET note = 'large' FROM totals WHERE key = account AND total > 10
DELETE FROM entries WHERE id IN (SELECT id FROM credits WHERE note = 'copy')
COPY (SELECT * FROM totals) TO STDOUT
PREPARE read_total (int) AS SELECT total FROM totals WHERE key = $1; EXECUTE read_total (1)
BEGIN; DECLARE rows_of_totals CURSOR FOR SELECT * FROM totals ORDER BY 1; FETCH 2 FROM rows_of_totals
COMMIT
CREATE VIEW replaced AS SELECT 1 AS n; COMMIT; SELECT n FROM replaced
DROP VIEW replaced; CREATE TABLE replaced (n int); COMMIT; INSERT INTO replaced VALUES (1); DROP TABLE replaced
SET TimeZone = 'Pacific/Honolulu'
SELECT * FROM early
RESET TimeZone
SET search_path = archive
SELECT * FROM public.summary, public.open_accounts, public.numbered, "as"
RESET search_path
TRUNCATE credits
CREATE INDEX ON credits (id)
CREATE INDEX CONCURRENTLY ON credits (id)
ALTER TABLE credits ADD extra int
CREATE TABLE invalid (id int REFERENCES credits (id))
DROP TABLE credits
DROP VIEW entries
DROP VIEW numbers
DROP VIEW absent
DROP VIEW IF EXISTS absent
DROP VIEW credits
DROP TABLE entries
DROP SEQUENCE numbers
DROP TYPE state
DROP SCHEMA archive
ALTER TABLE entries DROP note
ALTER TABLE entries ALTER note TYPE varchar
ALTER TABLE accounts DROP CONSTRAINT accounts_pkey
ALTER TABLE accounts ALTER spare TYPE bigint
ALTER TABLE accounts DROP spare
READ VIEWS
ALTER TABLE entries ADD name text DEFAULT 'captured', ADD key int, ADD total int
ALTER TABLE accounts ADD amount int DEFAULT 0, ADD account int
READ VIEWS
ALTER TABLE entries RENAME amount TO swapped
ALTER TABLE entries RENAME account TO amount
ALTER TABLE accounts RENAME name TO "Title"
ALTER TABLE entries RENAME TO journal
CREATE TABLE entries (id int)
ALTER TABLE accounts SET SCHEMA archive
ALTER TYPE state RENAME VALUE 'open' TO 'it''s active'
ALTER TYPE state RENAME VALUE 'closed' TO 'open'
ALTER TYPE state RENAME TO status
ALTER SEQUENCE numbers RENAME TO counter
ALTER VIEW totals RENAME COLUMN total TO amount
ALTER TABLE credits RENAME note TO remark
READ VIEWS
DROP VIEW documents
ALTER VIEW journal RENAME TO other
ALTER VIEW counter RENAME TO other
ALTER VIEW IF EXISTS absent RENAME TO other
ALTER VIEW credits RENAME TO positive
ALTER TABLE positive RENAME TO credits
ALTER VIEW totals SET SCHEMA archive
ALTER SCHEMA archive RENAME TO old
SELECT * FROM summary
ALTER SCHEMA old RENAME TO archive
ALTER TABLE archive.totals SET SCHEMA public
COMMENT ON VIEW totals IS 'by account'
COMMENT ON COLUMN totals.key IS 'the account'
COMMENT ON TABLE totals IS 'invalid'
COMMENT ON VIEW journal IS 'invalid'
CREATE OR REPLACE VIEW totals AS SELECT 1 AS key
CREATE OR REPLACE VIEW totals AS SELECT 1 AS other, 1.0 AS amount, 1::bigint AS count
CREATE OR REPLACE VIEW totals AS SELECT 1 AS key, 1 AS amount, 1::bigint AS count
BEGIN; CREATE OR REPLACE VIEW totals AS SELECT id AS key, total AS amount, 1::bigint AS count FROM summary; SELECT * FROM totals
ROLLBACK
CREATE OR REPLACE VIEW totals AS SELECT amount AS key, -sum(swapped) AS amount, count(*), 1 AS name FROM journal GROUP BY 1
READ VIEWS
SELECT relkind, relhasrules, relnatts, obj_description(oid, 'pg_class'), col_description(oid, 1) FROM pg_class WHERE relname = 'totals'
SELECT schemaname, viewname FROM pg_views WHERE schemaname IN ('public', 'archive')
SELECT tablename FROM pg_tables WHERE schemaname = 'public'
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public'
SELECT table_name, check_option, is_updatable::text FROM information_schema.views WHERE table_name = 'totals'
SELECT column_name, data_type, is_nullable::text, is_updatable::text FROM information_schema.columns WHERE table_name = 'summary'
SELECT ev_class::regclass, refobjid::regclass, refobjsubid, deptype FROM pg_depend JOIN pg_rewrite r ON r.oid = objid AND classid = 'pg_rewrite'::regclass WHERE ev_class IN ('totals'::regclass, 'summary'::regclass, 'nothing'::regclass) AND (refobjid <> ev_class OR deptype = 'i')
SELECT pg_get_viewdef('journal'::regclass), pg_get_viewdef('totals') = pg_get_viewdef('totals'::regclass::oid)
RESTORE DUMPS
READ VIEWS
DROP SEQUENCE counter CASCADE
DROP TYPE status CASCADE
ALTER TABLE archive.accounts DROP CONSTRAINT accounts_pkey CASCADE
ALTER TABLE journal DROP note CASCADE
READ VIEWS
DROP VIEW totals, summary
DROP SCHEMA archive CASCADE
TRUNCATE journal
READ VIEWS
DROP TABLE journal, entries CASCADE
DROP VIEW constants
SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace
CREATE TYPE phase AS ENUM ('open')
CREATE TABLE orders (id int PRIMARY KEY, u int)
INSERT INTO orders VALUES (1, 2)
CREATE VIEW natural_function AS SELECT id FROM orders NATURAL JOIN jsonb_each_text('{"fee": 1}') NATURAL JOIN (VALUES (7)) v
CREATE VIEW only_table AS SELECT o.id, orders.u FROM ONLY ( orders ) o, ONLY(public.orders), orders * AS p (a), orders * q
CREATE VIEW named_by_type AS SELECT phase::text AS label FROM (SELECT 'open'::phase) x UNION ALL SELECT phase::text FROM (SELECT (CAST('open' AS phase)), 1 FROM orders) y
CREATE VIEW ordered_by_type AS SELECT count(*) FROM (SELECT CASE WHEN id IS DISTINCT FROM 2 THEN 'open' END::phase FROM orders ORDER BY phase) sorted
ALTER TABLE orders ADD key text, ADD column1 int
ALTER TABLE orders RENAME TO purchases
ALTER TABLE purchases RENAME id TO number
ALTER TYPE phase RENAME TO stage
READ VIEWS
DROP TABLE purchases CASCADE
DROP TYPE stage CASCADE
