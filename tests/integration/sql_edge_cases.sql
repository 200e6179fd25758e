-- One query a line. Each must get the same response from Hexad and from PostgreSQL.
DROP TABLE IF EXISTS edge, edge2, edge3
CREATE TABLE edge (id int PRIMARY KEY, name varchar(5) UNIQUE, amount numeric(8,2) DEFAULT 1 CHECK (amount >= 0), day date)

-- Schema errors.
CREATE TABLE edge (a int)
CREATE TABLE IF NOT EXISTS edge (a int)
CREATE TABLE edge_pkey (a int)
CREATE TABLE edge2 (a int, a int)
CREATE TABLE edge2 (a int PRIMARY KEY, b int PRIMARY KEY)
CREATE TABLE edge2 (a int, PRIMARY KEY (b))
CREATE TABLE edge2 (a int, PRIMARY KEY (a, a))
CREATE TABLE edge2 (a int NULL NOT NULL)
CREATE TABLE edge2 (a int DEFAULT 1 DEFAULT 2)
CREATE TABLE edge2 (a int DEFAULT 'x')
CREATE TABLE edge2 (a int DEFAULT true)
CREATE TABLE edge2 (a int, b int DEFAULT a)
CREATE TABLE edge2 (a int CHECK (a))
CREATE TABLE edge2 (a int CHECK (b > 0))
CREATE TABLE edge2 (a int CHECK (count(*) > 0))
CREATE TABLE edge2 (a int CONSTRAINT c CHECK (a > 0), CONSTRAINT c CHECK (a < 9))
CREATE TABLE edge2 (a varchar(0))
CREATE TABLE edge2 (a numeric(0))
CREATE TABLE edge2 (a text(3))
CREATE TABLE other.edge2 (a int)
CREATE INDEX ON missing (a)
CREATE INDEX ON edge (missing)
CREATE INDEX edge ON edge (id)
DROP TABLE missing
DROP TABLE edge_pkey
DROP INDEX edge
DROP INDEX missing
DROP INDEX edge_pkey
DROP INDEX edge_name_key
TRUNCATE missing
ALTER TABLE missing ADD PRIMARY KEY (a)
ALTER TABLE IF EXISTS missing ADD PRIMARY KEY (a)
ALTER TABLE edge ADD PRIMARY KEY (name)
VACUUM ANALYZE edge
ANALYZE edge (id)
VACUUM missing
CREATE TABLE edge2 (a varchar(2) DEFAULT 'abc', b int CHECK (b > 0) CHECK (b <> 5), c timestamp(0), CHECK (a <> 'z' OR b = 1))
INSERT INTO edge2 DEFAULT VALUES
INSERT INTO edge2 VALUES ('a', 5)
INSERT INTO edge2 VALUES ('z', 2)
INSERT INTO edge2 VALUES ('a   ', 1, '2020-01-01 10:00:00.6') RETURNING *
CREATE TABLE edge3 ()
INSERT INTO edge3 DEFAULT VALUES
SELECT * FROM edge3
SELECT count(*) FROM public.edge3
CREATE INDEX ON edge (amount DESC, day)

-- Writes.
INSERT INTO edge VALUES (1, 'a', 10, '2024-01-31'), (2, 'b', 20.555, NULL), (3, NULL, DEFAULT, '2024-02-29')
INSERT INTO edge VALUES (4, 'a')
INSERT INTO edge VALUES (NULL, 'n')
INSERT INTO edge VALUES (4, 'toolong')
INSERT INTO edge VALUES (4, 'd', -1)
INSERT INTO edge VALUES (4, 'd', 1000000)
INSERT INTO edge VALUES (4, 'd', 1, '2024-01-01', 5)
INSERT INTO edge (id, name) VALUES (4)
INSERT INTO edge (id, id) VALUES (4, 4)
INSERT INTO edge (missing) VALUES (4)
INSERT INTO edge VALUES (4), (5, 'e')
INSERT INTO edge VALUES (id)
INSERT INTO edge VALUES (true)
INSERT INTO edge VALUES (4.5, 12345) RETURNING id, name, edge.amount, edge.*
INSERT INTO edge VALUES (1) ON CONFLICT (amount) DO NOTHING
INSERT INTO edge VALUES (1) ON CONFLICT DO UPDATE SET amount = 1
INSERT INTO edge VALUES (1) ON CONFLICT ON CONSTRAINT missing DO NOTHING
INSERT INTO edge VALUES (1) ON CONFLICT ON CONSTRAINT edge_pkey DO UPDATE SET amount = edge.amount + excluded.amount RETURNING *
INSERT INTO edge VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = amount + 1
INSERT INTO edge VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET amount = 2
INSERT INTO edge VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 2 RETURNING excluded.id
INSERT INTO edge VALUES (9, 'a') ON CONFLICT (id) DO NOTHING
INSERT INTO edge VALUES (9, 'a') ON CONFLICT (name) DO UPDATE SET id = excluded.id RETURNING *
UPDATE edge SET amount = 1, amount = 2
UPDATE edge SET missing = 1
UPDATE edge SET amount = sum(amount)
UPDATE edge SET id = 3000000000 WHERE false
UPDATE edge SET id = id + 100 WHERE id IN (2, 102, 3, 103) RETURNING id
UPDATE edge AS e SET amount = e.amount * 2 WHERE amount > 0 RETURNING e.amount
UPDATE edge AS e SET amount = edge.amount
DELETE FROM edge WHERE id
DELETE FROM edge WHERE id = 77 RETURNING count(*)

-- Queries.
SELECT
SELECT *
SELECT 1, -2147483648, - -3, -(4), 2147483648, -9223372036854775808, 9223372036854775808, 1e3, .5, -0, 'x', NULL, true
SELECT 7, -1, - -3000000000, -(4.5), 1, -2, 3, 4, 5, -6, 'it''s', NULL, true
SELECT 1 -1, 1 - -1, 1--1
SELECT E'a\'b\n', $$a'b$$, $x$ $$ $x$, U&'\0041', 'a' /* ' /* nested */ */, "id" FROM edge
SELECT date '2024-01-01', 1::int2, '1'::text::int, CAST(1 AS boolean), 'abc'::char, 'abc'::varchar(2), 1.256::numeric(4,2)
SELECT id::text, coalesce(name, 'none'), CASE WHEN id > 5 THEN 1 ELSE id END, CASE id WHEN 5 THEN 'x' END, id + 1 AS next FROM edge
SELECT day + 1, 1 + day, day - 1, day - '2024-01-01', day - day FROM edge
SELECT day + '1' FROM edge
SELECT '1' + '2'
SELECT 1 / 0 FROM edge WHERE false
SELECT CASE WHEN false THEN 1 / 0 ELSE 1 END, coalesce(1, 1 / 0), false AND 1 / 0 = 1
SELECT 7 / 2, -7 / 2, -7 % 2, 7.0 / 2, 1 / 3.0, -(-2147483648)::int
SELECT 1 IN (1, NULL), 1 IN (2, NULL), 1 NOT IN (2, NULL), NULL IN (1), 1 IN (1.0, 2), 'a' IN ('a', 'b')
SELECT 1 WHERE NULL
SELECT 1 WHERE 't'
SELECT missing FROM edge
SELECT other.id FROM edge
SELECT other.* FROM edge
SELECT public.edge.id FROM edge
SELECT * FROM missing
SELECT * FROM other.edge
SELECT id, count(*) FROM edge
SELECT count(*) FROM edge ORDER BY id
SELECT count(*) FROM edge WHERE count(*) > 0
SELECT sum(count(*)) FROM edge
SELECT sum(name) FROM edge
SELECT count(*), count(name), count(DISTINCT amount), sum(id), sum(id::bigint), sum(amount), min(name), max(day) FROM edge
SELECT count(*), sum(id), min(id) FROM edge WHERE id < 0
SELECT count(*), max(1)
SELECT max(id) FROM edge LIMIT 0
SELECT max(id) FROM edge OFFSET 1
SELECT id AS name FROM edge ORDER BY name DESC
SELECT id AS x, name AS x FROM edge ORDER BY x
SELECT id FROM edge ORDER BY 2
SELECT id FROM edge ORDER BY 'a'
SELECT id FROM edge ORDER BY name NULLS FIRST, -id
SELECT DISTINCT name FROM edge ORDER BY id
SELECT id FROM edge ORDER BY id LIMIT ALL OFFSET NULL
SELECT id FROM edge ORDER BY id FETCH FIRST ROW ONLY
SELECT id FROM edge ORDER BY id LIMIT 1.5 OFFSET '1'
SELECT id FROM edge ORDER BY amount, id LIMIT 9223372036854775807 OFFSET 9223372036854775807
SELECT id FROM edge LIMIT -1
SELECT id FROM edge OFFSET -1
SELECT id FROM edge LIMIT id
SELECT id FROM edge LIMIT true
SELECT id FROM edge WHERE id = 3000000000 OR id < -3000000000
SELECT id FROM edge WHERE id < 3000000000 AND id > 4.5
SELECT id FROM edge FOR UPDATE OF edge NOWAIT
SELECT id FROM edge FOR UPDATE OF other
SELECT count(*) FROM edge FOR UPDATE
SELECT now() = CURRENT_TIMESTAMP, CURRENT_DATE = now()::date, pg_is_in_recovery(), current_schema() = 'public'
SELECT CURRENT_TIMESTAMP(0) = now()::timestamptz(0), LOCALTIMESTAMP(6) = now()::timestamp(6)
SELECT CURRENT_TIMESTAMP(6) = now()::timestamptz(6), LOCALTIMESTAMP(0) = now()::timestamp(0)
SELECT CURRENT_TIMESTAMP(1.5) = now()::timestamptz(6), LOCALTIMESTAMP(0) = now()::timestamp(0)
SELECT LOCALTIMESTAMP(2) = now()::timestamp(2), 5
SELECT LOCALTIMESTAMP(4) = now()::timestamp(4), 6
SELECT '2024-01-01'::timestamp(3), 'abc'::varchar(2)
SELECT '2024-01-01'::timestamp(3000000000), 'abc'::varchar(2)
SELECT '2024-01-01'::timestamp(3), 'abc'::varchar(2.0)
SELECT pg_cancel_backend(900000000.5)
SELECT $1
SELEC 1
SELECT 'unterminated
TABLE edge
COPY edge (name, id) TO STDOUT WITH (FORMAT csv, HEADER, QUOTE '''', NULL 'x')
COPY (SELECT id FROM edge ORDER BY id DESC) TO STDOUT
COPY edge TO STDOUT (FORMAT other)
COPY edge TO STDOUT (other 1)
COPY edge TO STDOUT (DELIMITER 'ab')
COPY edge TO STDOUT (DELIMITER 'a')
COPY edge TO STDOUT (QUOTE '"')
COPY edge (missing) FROM STDIN

-- Transactions and settings.
INSERT INTO edge VALUES (50); SELECT 1 / 0
INSERT INTO edge VALUES (51); COMMIT; INSERT INTO edge VALUES (52); SELECT 1 / 0
INSERT INTO edge VALUES (53); BEGIN; INSERT INTO edge VALUES (54)
ROLLBACK
SELECT id FROM edge
SAVEPOINT a
COMMIT AND CHAIN
BEGIN; SET statement_timeout = '90s'; SAVEPOINT a; SET statement_timeout = 120000; SHOW statement_timeout
ROLLBACK TO a; SHOW statement_timeout
VACUUM
SELEC
SHOW statement_timeout
ROLLBACK TO b
COMMIT
SHOW statement_timeout
BEGIN; SET lock_timeout = '1.5s'; SET LOCAL lock_timeout = '1h'; COMMIT; SHOW lock_timeout
RESET ALL; SHOW lock_timeout
SET lock_timeout = -1
SET lock_timeout = '1 parsec'
SET missing = 1
SHOW missing
SET server_version = '1'
SET TimeZone = 'Nowhere'
SET TIME ZONE 5.5; SHOW TimeZone
SET TIME ZONE -7; SELECT current_setting('TimeZone'), '2024-01-01 00:00Z'::timestamptz
RESET TimeZone
SET search_path = 'a,b', "$user", 'x"y', PUBLIC; SHOW search_path
RESET search_path
SET application_name = a, b
SET DateStyle = ISO, MDY
SET lock_timeout = 010; SHOW lock_timeout
SET lock_timeout = 0.5e1; SHOW lock_timeout
RESET lock_timeout
SET extra_float_digits = 3; SET application_name = 'edge'; SET DateStyle = ISO; SET client_encoding = 'utf8'; SHOW datestyle
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY
SHOW TRANSACTION ISOLATION LEVEL
DELETE FROM edge
CREATE INDEX ON edge (day)
SELECT id FROM edge FOR UPDATE
BEGIN READ WRITE; DELETE FROM edge WHERE id = 51; SET TRANSACTION READ ONLY; SHOW transaction_read_only
SET TRANSACTION READ WRITE
ABORT
DISCARD ALL
SHOW default_transaction_read_only
DEALLOCATE missing
DEALLOCATE ALL
BEGIN; DROP TABLE edge; CREATE TABLE edge (other text); INSERT INTO edge VALUES ('x') RETURNING *
ROLLBACK; SELECT * FROM edge
DROP TABLE edge, edge2, edge3, edge CASCADE
