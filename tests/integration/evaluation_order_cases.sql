CREATE TABLE ledger (id int PRIMARY KEY, amount numeric, code text, label varchar(9), quantity int, tags text[])
INSERT INTO ledger VALUES (1, 10.50, '5', '5', 2, '{a,b}'), (2, 7.25, 'n/a', 'n/a', 0, '{}'), (3, 1, '6', '6', 2, '{c,d,e}'), (4, 1, '6', '6', 0, NULL)
CREATE SEQUENCE numbers
SELECT amount FROM (SELECT amount FROM ledger EXCEPT ALL SELECT 10.5) x WHERE scale(amount) = 2
SELECT * FROM (SELECT interval '1 day' AS span EXCEPT SELECT interval '24 hours') x WHERE span::text = '1 day'
SELECT * FROM (SELECT code FROM ledger EXCEPT SELECT 'n/a' UNION SELECT '7') x WHERE code::int > 0
SELECT * FROM ((SELECT code FROM ledger EXCEPT SELECT 'n/a') INTERSECT SELECT code FROM ledger) x WHERE code::int > 0
SELECT * FROM (SELECT label FROM ledger INTERSECT SELECT '5'::text) x WHERE label::int > 0
SELECT * FROM (SELECT 10 / quantity AS share FROM ledger WHERE quantity > 0 EXCEPT SELECT 1) x WHERE share > 0
WITH codes AS (SELECT code FROM ledger EXCEPT SELECT 'n/a') SELECT l.id, c.code FROM ledger l LEFT JOIN codes c ON c.code = l.code AND c.code::int > 5
SELECT * FROM (SELECT code FROM ledger GROUP BY code HAVING code ~ '^\d+$') x WHERE code::int > 5
SELECT * FROM (SELECT code FROM ledger WHERE code ~ '^\d+$') x WHERE code::int > 5
SELECT * FROM (SELECT code FROM ledger WHERE lower(code) <> 'n/a') x WHERE code::int > 5
SELECT * FROM (SELECT code FROM ledger WHERE id <> 2) x WHERE code::int > 5
SELECT * FROM (SELECT code FROM ledger ORDER BY code LIMIT 3) x WHERE code::int > 5
SELECT quantity, sum(amount / quantity) FROM ledger GROUP BY quantity HAVING count(*) > 0 AND abs(quantity) > 0
SELECT * FROM (SELECT quantity + 0 AS divisor, sum(amount / quantity) FROM ledger GROUP BY 1) x WHERE divisor > 0
SELECT * FROM (SELECT sum(amount) / sum(quantity) AS average, sum(quantity) AS total FROM ledger GROUP BY code) x WHERE total > 0
SELECT * FROM (SELECT 1 / count(*) AS share, count(*) AS row_count FROM ledger WHERE id < 0) x WHERE row_count > 0
SELECT * FROM (SELECT 1 AS one, count(*) FROM ledger) x WHERE one = 2
SELECT * FROM (SELECT 1 AS one FROM ledger GROUP BY ()) x WHERE one = 1
SELECT * FROM (SELECT id, code, count(*) FROM ledger GROUP BY id) x WHERE code = '6' AND count = 1
CREATE VIEW prices AS SELECT id, quantity, amount / quantity AS price, coalesce(code, 'none') AS code FROM ledger
SELECT price FROM prices JOIN (VALUES (1), (3)) v (id) USING (id)
SELECT v.id, price, code, p.id IS NULL FROM (VALUES (1), (9)) v (id) LEFT JOIN prices p USING (id)
SELECT p.id, CASE WHEN quantity > 0 THEN price END, code, v.id FROM prices p FULL JOIN (VALUES (1), (9)) v (id) ON p.id = v.id
SELECT doubled FROM (SELECT id, price * 2 AS doubled FROM prices) x WHERE id = (SELECT 3)
SELECT sum(price) FILTER (WHERE quantity > 0), count(*) FROM prices
SELECT price, price + 1, count(*) FROM prices WHERE id IN (SELECT 1 UNION SELECT 3) GROUP BY price HAVING price > 0 OR count(*) > 5
SELECT id, (SELECT price + n FROM generate_series(1, 1) n), rank() OVER (ORDER BY price) FROM prices WHERE id IN (SELECT 1 UNION SELECT 3)
SELECT * FROM prices p, LATERAL (SELECT p.code || n FROM generate_series(1, 2) n) x WHERE p.id = 1
SELECT price, n FROM prices p, LATERAL (SELECT n FROM generate_series(1, p.quantity) n) x
SELECT price, n FROM prices p JOIN generate_series(1, p.quantity) n ON n < price
SELECT v.id, price, n FROM (VALUES (1), (9)) v (id) LEFT JOIN prices p USING (id) LEFT JOIN LATERAL (SELECT p.quantity + v.id AS n OFFSET 0) x ON true
SELECT a, n FROM (SELECT id, id * 2 AS a FROM ledger) p, LATERAL (SELECT max(id) + a AS n FROM ledger WHERE id < p.a) x, LATERAL (SELECT n + p.id) y
SELECT v.id FROM (VALUES (1), (9)) v (id) LEFT JOIN prices p USING (id) WHERE price IS NULL OR price > 1
SELECT number FROM (SELECT id, code::int AS number FROM ledger) x JOIN (VALUES (1), (3)) v (id) USING (id)
UPDATE ledger SET quantity = 1 WHERE id = 99 AND quantity IN (SELECT 1 / quantity FROM ledger)
SELECT id FROM ledger WHERE quantity IN (SELECT 2) AND amount + quantity IN (SELECT id FROM ledger) AND 1 IN (SELECT id FROM ledger) FOR UPDATE
WITH shares AS (SELECT id, 10 / quantity AS share FROM ledger) SELECT share FROM shares JOIN (VALUES (1)) v (id) USING (id)
UPDATE ledger SET amount = price * 2 FROM prices WHERE prices.id = ledger.id AND ledger.quantity > 0 RETURNING price, ledger.amount
SELECT price FROM prices WHERE price > 0 AND id = (SELECT 1)
SELECT * FROM (SELECT 4 / sum(quantity) AS share, id FROM ledger GROUP BY id UNION ALL SELECT 1, 1) x WHERE id = (SELECT 1)
SELECT * FROM (SELECT sum(4 / quantity) OVER (PARTITION BY quantity), quantity, id FROM ledger) x WHERE quantity > 0 AND id > 1
SELECT * FROM (SELECT count(*) OVER (PARTITION BY quantity), count(*) OVER () AS total, quantity FROM ledger) x WHERE quantity > 0
SELECT * FROM (SELECT quantity + 0 AS divisor, sum(4 / sum(quantity)) OVER (PARTITION BY quantity + 0) AS total FROM ledger GROUP BY 1) x WHERE divisor > 0 AND total > 0
SELECT * FROM (SELECT DISTINCT ON (quantity) 4 / quantity AS share, quantity, id FROM ledger ORDER BY quantity, id) x WHERE quantity > 0 AND id > 1
SELECT * FROM (SELECT 4 / quantity AS share, quantity, unnest(tags || '{z}') AS tag FROM ledger) x WHERE quantity > 0 AND tag > 'a'
SELECT CASE WHEN quantity > 0 THEN share END FROM ledger, LATERAL (SELECT 4 / quantity AS share) x
SELECT * FROM (SELECT (SELECT 4 / quantity) AS share, id FROM ledger) x JOIN (VALUES (1), (3)) v (id) USING (id)
SELECT * FROM (WITH w AS MATERIALIZED (SELECT 4 AS n) SELECT (SELECT n + id FROM w) AS total FROM ledger) x WHERE total > 5
DROP VIEW prices
SELECT CASE (SELECT nextval('numbers')) WHEN 3 THEN 'c' WHEN 2 THEN 'b' WHEN 1 THEN 'a' END, nextval('numbers')
SELECT id, CASE (SELECT nextval('numbers') WHERE id > 0) % 3 WHEN 0 THEN 'a' WHEN 1 THEN 'b' WHEN 2 THEN 'c' END FROM generate_series(1, 4) id
SELECT CASE WHEN EXISTS (SELECT WHERE nextval('numbers') > 0) THEN 1 END, CASE 1 IN (SELECT nextval('numbers')) WHEN true THEN 1 WHEN false THEN 2 END
SELECT ((SELECT nextval('numbers')), 1) < (99, 2), currval('numbers') IN (currval('numbers'), (SELECT nextval('numbers')))
SELECT count(*) FROM (SELECT (SELECT nextval('numbers') WHERE id > 0), (SELECT nextval('numbers')) FROM ledger) x
SELECT (SELECT nextval('numbers') WHERE id > 0) FROM ledger ORDER BY 1 FOR UPDATE
SELECT min(id), max(id) FROM ledger WHERE (SELECT nextval('numbers')) > 0
SELECT count(*) FROM (SELECT 1 UNION SELECT 2) x LEFT JOIN ledger ON (SELECT nextval('numbers') WHERE id > 0) > 0
SELECT (WITH w AS (SELECT nextval('numbers') AS number WHERE n > 0) SELECT number FROM w) FROM unnest(ARRAY[1, 1, 1]) n
SELECT nextval('numbers')
SELECT DISTINCT ON (code) code, unnest(tags) FROM ledger ORDER BY code, id -- ordered
SELECT DISTINCT ON (code) code, unnest(tags) FROM ledger ORDER BY code, id DESC -- ordered
SELECT DISTINCT ON (quantity) upper(unnest(tags)), nextval('numbers') FROM ledger ORDER BY quantity, id DESC LIMIT 2 OFFSET 1 -- ordered
SELECT DISTINCT ON (id) id, unnest(tags) FROM ledger ORDER BY id -- ordered
SELECT DISTINCT ON (id) id, unnest(tags) AS tag FROM ledger ORDER BY id, tag DESC -- ordered
SELECT count(*) FROM (SELECT DISTINCT ON (id) id, unnest(tags) FROM ledger) x
SELECT count(*) FROM (SELECT DISTINCT ON (id) id, unnest(tags) FROM ledger ORDER BY id) x
SELECT DISTINCT ON (quantity) quantity, generate_series(1, count(*)), rank() OVER (ORDER BY quantity) FROM ledger GROUP BY quantity ORDER BY quantity -- ordered
SELECT id, unnest(tags) FROM ledger ORDER BY -id LIMIT 4 -- ordered
SELECT id, generate_series(1, 4 / quantity) FROM ledger ORDER BY -quantity, id LIMIT 3 -- ordered
SELECT id, unnest(tags) FROM ledger ORDER BY id + 0 FETCH FIRST 1 ROW WITH TIES -- ordered
SELECT NULL + generate_series(1, 3)
SELECT NULL + generate_series(1, 3), generate_series(1, 2), id FROM ledger
SELECT generate_series(1, 3) + NULL, generate_series(1, 3)
SELECT NULL || unnest(tags) FROM ledger
SELECT CASE WHEN true THEN 1 ELSE generate_series(1, 3) END
SELECT coalesce(1, generate_series(1, 3))
SELECT false AND generate_series(1, 3) > 1
SELECT NOT generate_series(1, 3) > 1
SELECT generate_series(1, 3) > 1 IS TRUE
SELECT CASE WHEN generate_series(1, 3) > 1 THEN 1 END
SELECT EXISTS (SELECT 1 / 0, nextval('numbers') FROM ledger GROUP BY 10 / quantity ORDER BY 1 LIMIT 5), nextval('numbers')
SELECT id FROM ledger a WHERE NOT EXISTS (SELECT DISTINCT ON (1 / quantity) a.code::int FROM ledger b WHERE b.id > a.id)
SELECT EXISTS (SELECT count(*) FROM ledger WHERE false), EXISTS (SELECT unnest(tags) FROM ledger WHERE id = 2), EXISTS (SELECT 1 LIMIT 0), EXISTS (SELECT 1 FROM ledger WHERE false GROUP BY ())
SELECT EXISTS (SELECT DISTINCT quantity FROM ledger OFFSET 2), EXISTS (SELECT 1 EXCEPT SELECT 1), EXISTS (SELECT FROM ledger GROUP BY id HAVING id > 9)
SELECT interval '1 mon 2 days 3 hours'::interval day, current_timestamp(3) IS NULL
SELECT extract(day FROM now() - now())::float(53)
SELECT (now() - now() + make_interval(days => ledger.id))::interval day, localtimestamp(2) IS NULL FROM ledger
SELECT true, (1, 2) = (1, 2), (1, 2) = (1, 3)
UPDATE ledger SET quantity = quantity WHERE id = 1 RETURNING id, (id, code) = (1, '5')
SELECT string_agg(DISTINCT label, ',' ORDER BY label DESC), string_agg(DISTINCT label::char(3), ',' ORDER BY label::char(3)) FROM ledger
SELECT string_agg(DISTINCT label, ',' ORDER BY code) FROM ledger
SELECT count(*) FROM ledger a, (ledger a JOIN (ledger a CROSS JOIN ledger b) b (x) ON a.id = x) c
SELECT count(*) FROM ledger a, (ledger a CROSS JOIN ledger b)
SELECT count(*) FROM ledger a, (ledger b CROSS JOIN ledger b) c
SELECT count(*) FROM ledger a, (ledger a CROSS JOIN LATERAL (SELECT a.id) b) c
SELECT count(*) FROM ledger c, (ledger a CROSS JOIN ledger b) c
SELECT n, ntile(CASE WHEN n > 2 THEN n % 4 END) OVER (PARTITION BY n % 2 ORDER BY n) FROM generate_series(1, 15) n
SELECT ntile(nextval('numbers')::int) OVER (ORDER BY id), nextval('numbers') FROM ledger
SET TimeZone = 'Pacific/Apia'
SELECT nullif(date '2011-12-30', timestamptz '2000-01-01'), nullif(timestamp '2011-12-30 12:00', timestamptz '2011-12-31 12:00'), nullif(timestamp(0) '2011-12-30 12:00', NULL::timestamptz)
SET TimeZone = 'UTC'
SELECT time '2024-01-01 24:00', time '2024-01-01 23:59:60', time '2024-01-01 23:59:59.9999999', time '2024-01-24 00:00', time '2024-01-01 11:00', time '2024-01-01 12:00 AM'
SELECT timestamp '2024-07-01 12:00' AT TIME ZONE ' -5', timestamp '2024-07-01 12:00' AT TIME ZONE '  +3:30', timestamp '2024-07-01 12:00' AT TIME ZONE '.5'
SELECT 'bank.com' ~ '^([a-z]{1,63}\.){1,20}[a-z]{2,6}$', regexp_match('www.bank.com', '^([a-z]{1,63}\.){1,20}([a-z]{2,6})$'), 'é' ~ '\Y', 'aéa' ~ '\Y'
SELECT chr(8490) ~* 'k|x', chr(383) ~* '[r-t]', chr(8490) ~ '(?i)\w', chr(8490) ~ '[Kk]|x', 'A' ~ 'a|[Aa]', chr(8490) ~* '[^k]'
SELECT id FROM ledger WHERE false AND code ~ '('
SELECT length((regexp_match(repeat('ab ', 100000), '^(\w+) (.*) (\w+) $'))[2]), regexp_match(repeat('ab', 100000), '(a|b)*')
DROP TABLE ledger
DROP SEQUENCE numbers
SELECT a, b, ((SELECT a FROM ledger WHERE id = 1 AND b IS NOT DISTINCT FROM b FOR UPDATE), b) < (2, 2.0), ((SELECT a FROM ledger WHERE id = 1 AND b IS NOT DISTINCT FROM b FOR UPDATE), b) <= (2, 2.0), ((SELECT a FROM ledger WHERE id = 1 AND b IS NOT DISTINCT FROM b FOR UPDATE), b) > (2, 2.0), ((SELECT a FROM ledger WHERE id = 1 AND b IS NOT DISTINCT FROM b FOR UPDATE), b) >= (2, 2.0) FROM unnest(ARRAY[1, 2, 3, NULL]) a, unnest(ARRAY[1, 2, 3, NULL]) b
SELECT n, sum(n * n) OVER w, count(nullif(n % 5, 0)) OVER w, max(n * 37 % 1001) OVER w FROM generate_series(1, 2500) n WINDOW w AS (PARTITION BY n > 1800 ORDER BY n ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)
SELECT n, sum(n * n) OVER w, count(nullif(n % 5, 0)) OVER w, max(n * 37 % 1001) OVER w FROM generate_series(1, 2500) n WINDOW w AS (PARTITION BY n > 1800 ORDER BY n ROWS BETWEEN 256 PRECEDING AND 256 FOLLOWING)
SELECT n, sum(n * n) OVER w, count(nullif(n % 5, 0)) OVER w, max(n * 37 % 1001) OVER w FROM generate_series(1, 2500) n WINDOW w AS (PARTITION BY n > 1800 ORDER BY n ROWS 255 PRECEDING)
SELECT n, sum(n * n) OVER w, count(nullif(n % 5, 0)) OVER w, max(n * 37 % 1001) OVER w FROM generate_series(1, 2500) n WINDOW w AS (PARTITION BY n > 1800 ORDER BY n ROWS BETWEEN 700 PRECEDING AND 1 PRECEDING)
SELECT n, sum(n) OVER w, avg(n) OVER w FROM generate_series(1, 2500) n WINDOW w AS (ORDER BY n * n / 400000 RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)
