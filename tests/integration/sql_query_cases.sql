CREATE TABLE accounts (id int PRIMARY KEY, name text NOT NULL, parent int, balance numeric(8, 2))
CREATE TABLE entries (id bigint PRIMARY KEY, account int, amount numeric, note char(3))
INSERT INTO accounts VALUES (1, 'cash', NULL, 10), (2, 'fees', 1, 2.5), (3, 'tax', 1, NULL), (4, 'vat', 3, 0)
INSERT INTO entries SELECT n, nullif(n % 5, 0), n * 1.5, chr(97 + n % 3) FROM generate_series(1, 2000) n
SELECT count(*), sum(e.amount), max(a.name) FROM entries e JOIN accounts a ON a.id = e.account
SELECT count(*), count(a.id) FROM entries e LEFT JOIN accounts a ON a.id = e.account AND a.balance > 0
SELECT count(*) FROM entries a JOIN entries b ON b.id = a.id + 1 AND b.note > a.note
SELECT count(*) FROM entries a WHERE EXISTS (SELECT FROM entries b WHERE b.amount = a.id)
SELECT * FROM accounts NATURAL JOIN (SELECT id, note FROM entries) e
SELECT * FROM accounts a FULL JOIN (SELECT 5.0 AS id UNION SELECT 1) b USING (id)
SELECT * FROM accounts a CROSS JOIN accounts b (x, y) WHERE a.parent = x
SELECT a.*, b.name FROM accounts a, LATERAL (SELECT a.*) b
SELECT id FROM accounts, entries
SELECT * FROM accounts, accounts
SELECT accounts.id FROM accounts a
SELECT * FROM accounts a, (SELECT a.id) b
SELECT * FROM accounts a RIGHT JOIN LATERAL (SELECT a.id) b ON true
SELECT * FROM accounts a, entries b JOIN entries c ON c.id = a.id
SELECT * FROM accounts JOIN entries USING (name)
SELECT * FROM accounts a (b, c, d, e, f)
SELECT a.id FROM (accounts a JOIN entries b ON true) j
SELECT name, count(e.id) FROM accounts a LEFT JOIN entries e ON e.account = a.id GROUP BY a.id
SELECT name FROM accounts GROUP BY parent
SELECT parent + 1, (SELECT max(name) FROM accounts b WHERE b.id = a.parent), count(*) FROM accounts a GROUP BY parent
SELECT (SELECT a.name) FROM accounts a GROUP BY parent
SELECT id % 2 AS id, count(*) FROM accounts GROUP BY id
SELECT id % 2 AS parity, sum(balance) FROM accounts GROUP BY parity ORDER BY sum(balance) DESC -- ordered
SELECT count(*) FROM accounts GROUP BY 1
SELECT 1 FROM accounts GROUP BY 2
SELECT 1 FROM accounts HAVING count(*) > 9
SELECT 1 FROM accounts WHERE count(*) > 0
SELECT sum(count(*)) FROM accounts
SELECT note, 'x' FROM entries GROUP BY (note, account % 1), 2
SELECT (SELECT id FROM accounts)
SELECT (SELECT id, name FROM accounts)
SELECT 1 IN (SELECT id, name FROM accounts)
SELECT (SELECT name FROM accounts WHERE false), EXISTS (SELECT), ARRAY(SELECT name FROM accounts ORDER BY 1), (SELECT min(id) FROM accounts), (VALUES (1)), '2' IN (SELECT id FROM accounts), 2.0 = ANY (SELECT id FROM accounts), 'tax' LIKE ANY (SELECT name FROM accounts)
SELECT min(id), max(id), (SELECT max(id) FROM entries WHERE id < 9) FROM accounts
SELECT * FROM accounts WHERE id = (SELECT parent FROM accounts WHERE id = 4) LIMIT (SELECT 1)
SELECT id, (SELECT array_agg(x) FROM (SELECT id FROM entries ORDER BY id LIMIT a.id) e (x)) FROM accounts a
SELECT NULL UNION SELECT 1 UNION SELECT 2.5
SELECT 'a' UNION ALL SELECT name FROM accounts ORDER BY 1 DESC LIMIT 3 -- ordered
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT true
SELECT id FROM accounts UNION SELECT 9 ORDER BY id + 1
(SELECT id FROM entries ORDER BY id DESC LIMIT 2) UNION ALL (VALUES (1), (2) ORDER BY 1 DESC LIMIT 1)
VALUES (1, 'a'), (2.5, NULL) ORDER BY column1 DESC -- ordered
VALUES (1), (1, 2)
TABLE accounts
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1
WITH accounts AS (SELECT id + 1 AS id FROM accounts) SELECT * FROM accounts JOIN public.accounts b USING (id)
WITH a AS (SELECT random() AS r) SELECT x.r = y.r FROM a x, a y
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT * FROM n LIMIT 5
WITH RECURSIVE t AS (SELECT id, name AS path FROM accounts WHERE parent IS NULL UNION ALL SELECT a.id, path || '/' || name FROM t JOIN accounts a ON a.parent = t.id) SELECT * FROM t
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i % 3 + 1 FROM n) SELECT * FROM n a, n b
WITH RECURSIVE n (i) AS (SELECT i FROM n) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT a.i FROM n a, n b) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT (SELECT i FROM n)) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT max(i) FROM n) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i + 0.5 FROM n WHERE i < 2) SELECT * FROM n
SELECT * FROM (WITH d AS (DELETE FROM entries RETURNING 1) SELECT * FROM d) x
WITH d AS (DELETE FROM entries) SELECT * FROM d
SELECT id, sum(balance) OVER w, avg(balance) OVER (w ROWS 1 PRECEDING), percent_rank() OVER v, cume_dist() OVER v, array_agg(name) OVER w FROM accounts WINDOW w AS (ORDER BY id), v AS (ORDER BY parent)
SELECT account, sum(sum(amount)) OVER (ORDER BY account), rank() OVER (ORDER BY count(*)) FROM entries GROUP BY account
SELECT max(total) FROM (SELECT sum(amount) OVER (PARTITION BY account ORDER BY id) AS total FROM entries) t
SELECT row_number() FROM accounts
SELECT abs(id) OVER () FROM accounts
SELECT 1 FROM accounts WHERE rank() OVER () = 1
SELECT rank() OVER w FROM accounts
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM accounts
SELECT DISTINCT ON (account) id FROM entries ORDER BY account, amount DESC -- ordered
SELECT DISTINCT ON (account) id FROM entries ORDER BY id
SELECT id, unnest(ARRAY[name, 'z', 'a']), generate_series(1, id) * 2 FROM accounts ORDER BY name DESC -- ordered
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY
SELECT * FROM generate_series(1, 2) g, lower('A'), ROWS FROM (generate_series(1, 2), abs(-1)) r, current_date d WHERE false
SELECT * FROM generate_series(1, NULL)
SELECT 1 WHERE generate_series(1, 2) = 1
SELECT * FROM accounts a LEFT JOIN entries e ON e.id = a.id FOR UPDATE
SELECT * FROM accounts a LEFT JOIN entries e ON e.id = a.id ORDER BY name LIMIT 2 FOR UPDATE OF a -- ordered
SELECT * FROM accounts a FOR UPDATE OF b
INSERT INTO accounts SELECT id + 10, 'copy', NULL, '1.005' FROM accounts RETURNING *, (SELECT count(*) FROM accounts)
INSERT INTO accounts (id, name) SELECT 1, 'x' FROM accounts ON CONFLICT (id) DO UPDATE SET name = 'y'
INSERT INTO accounts (id, name) SELECT id * 2, name FROM accounts ON CONFLICT (id) DO UPDATE SET balance = (SELECT max(amount) FROM entries WHERE account = excluded.id) RETURNING *
INSERT INTO accounts VALUES ((SELECT max(id) + 1 FROM accounts), 'next'), ((SELECT max(id) + 2 FROM accounts), 'last') RETURNING id
INSERT INTO accounts (id) SELECT 1, 2
INSERT INTO accounts (id, name) SELECT name, id FROM accounts
INSERT INTO accounts (id, name) SELECT 1, 'duplicate'
UPDATE accounts SET balance = balance + 1 FROM entries e WHERE e.account = accounts.id RETURNING accounts.id, balance
UPDATE accounts a SET id = a.id + 100, parent = DEFAULT FROM (SELECT 3 AS k) v WHERE a.id > v.k RETURNING *
UPDATE accounts SET name = NULL WHERE id IN (SELECT 1)
UPDATE accounts SET name = 'x' FROM accounts
WITH moved AS (DELETE FROM entries WHERE account = 2 RETURNING amount), unread AS (UPDATE accounts SET name = 'changed' WHERE id = 1) UPDATE accounts SET balance = (SELECT avg(amount) FROM moved) WHERE id = 2
SELECT *, (SELECT count(*) FROM entries) FROM accounts
COPY (SELECT a.name, count(*) FROM accounts a JOIN entries e ON e.account = a.id GROUP BY 1) TO STDOUT
BEGIN READ ONLY
WITH d AS (DELETE FROM entries) SELECT 1
ROLLBACK
DECLARE c CURSOR FOR SELECT 1
BEGIN
DECLARE c NO SCROLL CURSOR FOR SELECT e.id, name FROM entries e JOIN accounts a ON a.id = account ORDER BY e.id LIMIT 7
DECLARE held CURSOR WITH HOLD FOR SELECT id FROM accounts ORDER BY id
FETCH c
DELETE FROM entries WHERE id < 9
FETCH FORWARD 2 FROM c -- ordered
MOVE 2 IN c
FETCH ALL FROM c -- ordered
FETCH 1 FROM c
COMMIT
FETCH c
FETCH 2 FROM held -- ordered
DECLARE held CURSOR WITH HOLD FOR SELECT 1
CLOSE held
CLOSE held
PREPARE find (int) AS SELECT name, $2::text FROM accounts WHERE id = $1
PREPARE find AS SELECT 1
EXECUTE find (1 + 0, 'x')
EXECUTE find (1)
EXECUTE find (true, 'x')
PREPARE change AS UPDATE accounts SET name = $1 WHERE id IN (SELECT 2)
EXECUTE change ('renamed')
PREPARE remove AS DELETE FROM accounts WHERE id = $1 RETURNING name
EXECUTE remove (2)
DEALLOCATE ALL
EXECUTE remove (2)
DROP TABLE accounts, entries
CREATE TABLE whole (id int PRIMARY KEY, "a ""b" text, tags int[], at timestamp); INSERT INTO whole VALUES (1, 'x"', '{1,NULL}', '2024-01-02'), (2, NULL, NULL, NULL)
SELECT row_to_json(w), to_jsonb(w.*), json_build_object('w', w), (SELECT to_json(w)) FROM whole w
SELECT n, row_to_json(w) FROM generate_series(1, 3) n LEFT JOIN whole w ON id = n
SELECT count(w), count(w.*), json_agg(w ORDER BY n), jsonb_agg(w ORDER BY n), json_agg(row_to_json(w) ORDER BY n) FROM generate_series(0, 3) n LEFT JOIN whole w ON id = n
SELECT id, (SELECT json_agg(s) FROM (SELECT NULL::int AS x, n FROM generate_series(1, id) n) s) FROM whole
SELECT to_json(id), to_json(whole) FROM whole id, (SELECT 5 AS whole) s, whole WHERE false
SELECT row_to_json(w) FROM whole w GROUP BY tags
UPDATE whole SET "a ""b" = 'y' RETURNING to_jsonb(whole)
SELECT id % 2, id, sum(id) OVER (PARTITION BY id % 2 ORDER BY id DESC), rank() OVER (ORDER BY id) FROM generate_series(1, 9) id ORDER BY id -- ordered
SELECT id % 2, id, sum(id) OVER (PARTITION BY id % 2 ORDER BY id DESC) FROM generate_series(1, 9) id ORDER BY 1, 2 DESC LIMIT 7 -- ordered
SELECT DISTINCT ON ((SELECT n % 3)) (SELECT n % 3), n FROM generate_series(1, 9) n ORDER BY (SELECT n % 3), n DESC -- ordered
SELECT DISTINCT (SELECT n % 3) FROM generate_series(1, 9) n ORDER BY (SELECT n % 3) DESC -- ordered
SELECT DISTINCT (SELECT n % 3) FROM generate_series(1, 9) n ORDER BY (SELECT n % 4)
SELECT (SELECT n % 3), count(*) FROM generate_series(1, 9) n GROUP BY (SELECT n % 3) HAVING (SELECT n % 3) > 0
SELECT (SELECT n % 3), (SELECT n % 3), n IN (SELECT 2) FROM generate_series(1, 9) n WHERE n IN (SELECT 2)
SELECT (SELECT n % 3), (SELECT n % 2), n IN (SELECT 2) FROM generate_series(1, 9) n WHERE n IN (SELECT 2)
SELECT 1e37::numeric + 0.01, 1e37::numeric > 0.01, -1e37::numeric < 1e-40, 1.50 = 1.5, 2 - 0.25, 99999999999999999999999999999999999999 - 0.1
SELECT n, count(*) OVER w, count(v) OVER w, sum(v) OVER w, avg(v) OVER w, sum(v::bigint) FILTER (WHERE n % 3 > 0) OVER w, sum(d) OVER w, avg(d) OVER w, min(d) OVER w, max(d) OVER w, sum(v * interval '1 hour') OVER w, bool_and(v < 9) OVER w, max(v::text) OVER w, sum(v / 7.0::float8) OVER w, array_agg(v) OVER w FROM (SELECT n, nullif(n * 7 % 11, 3) AS v, round(n % 4, n % 5) AS d FROM generate_series(1, 60) n) x WINDOW w AS (PARTITION BY n % 2 ORDER BY n ROWS 4 PRECEDING)
SELECT n, count(*) OVER w, count(v) OVER w, sum(v) OVER w, avg(v) OVER w, sum(v::bigint) FILTER (WHERE n % 3 > 0) OVER w, sum(d) OVER w, avg(d) OVER w, min(d) OVER w, max(d) OVER w, sum(v * interval '1 hour') OVER w, bool_and(v < 9) OVER w, max(v::text) OVER w, sum(v / 7.0::float8) OVER w, array_agg(v) OVER w FROM (SELECT n, nullif(n * 7 % 11, 3) AS v, round(n % 4, n % 5) AS d FROM generate_series(1, 60) n) x WINDOW w AS (PARTITION BY n % 2 ORDER BY n ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)
SELECT n, count(*) OVER w, count(v) OVER w, sum(v) OVER w, avg(v) OVER w, sum(v::bigint) FILTER (WHERE n % 3 > 0) OVER w, sum(d) OVER w, avg(d) OVER w, min(d) OVER w, max(d) OVER w, sum(v * interval '1 hour') OVER w, bool_and(v < 9) OVER w, max(v::text) OVER w, sum(v / 7.0::float8) OVER w, array_agg(v) OVER w FROM (SELECT n, nullif(n * 7 % 11, 3) AS v, round(n % 4, n % 5) AS d FROM generate_series(1, 60) n) x WINDOW w AS (PARTITION BY n % 2 ORDER BY n ROWS BETWEEN 2 FOLLOWING AND 6 FOLLOWING)
SELECT n, count(*) OVER w, count(v) OVER w, sum(v) OVER w, avg(v) OVER w, sum(v::bigint) FILTER (WHERE n % 3 > 0) OVER w, sum(d) OVER w, avg(d) OVER w, min(d) OVER w, max(d) OVER w, sum(v * interval '1 hour') OVER w, bool_and(v < 9) OVER w, max(v::text) OVER w, sum(v / 7.0::float8) OVER w, array_agg(v) OVER w FROM (SELECT n, nullif(n * 7 % 11, 3) AS v, round(n % 4, n % 5) AS d FROM generate_series(1, 60) n) x WINDOW w AS (PARTITION BY n % 2 ORDER BY n ROWS BETWEEN 7 PRECEDING AND 3 PRECEDING)
SELECT n, count(*) OVER w, count(v) OVER w, sum(v) OVER w, avg(v) OVER w, sum(v::bigint) FILTER (WHERE n % 3 > 0) OVER w, sum(d) OVER w, avg(d) OVER w, min(d) OVER w, max(d) OVER w, sum(v * interval '1 hour') OVER w, bool_and(v < 9) OVER w, max(v::text) OVER w, sum(v / 7.0::float8) OVER w, array_agg(v) OVER w FROM (SELECT n, nullif(n * 7 % 11, 3) AS v, round(n % 4, n % 5) AS d FROM generate_series(1, 60) n) x WINDOW w AS (PARTITION BY n % 2 ORDER BY n ROWS BETWEEN 3 FOLLOWING AND 1 FOLLOWING)
SELECT n, count(*) OVER w, sum(d) OVER w FROM (SELECT n, nullif(n * 7 % 11, 3) AS v, round(n % 4, n % 5) AS d FROM generate_series(1, 60) n) x WINDOW w AS (ORDER BY v RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)
SELECT i, (ARRAY['a', NULL, 'c'])[i], (ARRAY[1.5, 2])[i], ('{}'::int[])[i] FROM generate_series(-1, 4) i
