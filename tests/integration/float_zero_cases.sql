SELECT '-0'::float8, '-0'::float4, -(0::float8), -(0::float4), -('-0'::float8), +('-0'::float8), +(0::float8), (-0.0)::float8
SELECT 0::float8 * -1, 0::float4 / -1::float4, '-0'::float8 + '-0', '-0'::float8 + 0, '-0'::float8 - 0, 0::float8 - 0, -1 / 'Infinity'::float8
SELECT x, abs(x), sign(x), round(x), trunc(x), ceil(x), floor(x) FROM (VALUES ('-0'::float8), (0), (-0.3), (0.3)) v (x)
SELECT sqrt(x), x ^ 3, x ^ 2, exp(x), abs(x::float4), x * interval '1 day' FROM (VALUES ('-0'::float8)) v (x)
SELECT x::float4, x::float4::float8, x::numeric, x::int, x::bigint, x::text, to_json(x), to_jsonb(x), ARRAY[x] FROM (VALUES ('-0'::float8)) v (x)
SELECT x = 0, x < 0, x >= 0, x > '-Infinity', x > -1, x IN (0, 1), 0 IN (x, 1), x = ANY('{0}'), x IS DISTINCT FROM 0, nullif(x, 0) FROM (VALUES ('-0'::float8)) v (x)
SELECT greatest(x, 0), least(0, x), ARRAY[x] = '{0}', ARRAY[x] @> '{0}', array_position('{1,0}', x), CASE x WHEN 0 THEN 1 END FROM (VALUES ('-0'::float8)) v (x)
SELECT 1 / '-0'::float8
SELECT ln('-0'::float8)
SELECT sum(x), avg(x), min(x), max(x), sum(x::float4), avg(x::float4) FROM (VALUES ('-0'::float8), ('-0')) v (x)
SELECT sum(x), min(x), max(x), count(DISTINCT x) FROM (VALUES (0), ('-0'::float8)) v (x)
SELECT x, n, rank() OVER (ORDER BY x), count(*) OVER (PARTITION BY x) FROM (VALUES (0, 1), ('-0'::float8, 2), (0, 3), (-1, 4)) v (x, n) ORDER BY x, n
SELECT count(*) FROM (VALUES (0), ('-0'::float8)) v (x) GROUP BY x
SELECT count(*) FROM (SELECT 0::float8 UNION SELECT '-0'::float8) v
SELECT (-9223372036854775808)::bigint = 0, (-9223372036854775808)::bigint < -1
CREATE TABLE zeros (id float8 PRIMARY KEY, reading float4 DEFAULT '-0', other float8 UNIQUE)
CREATE INDEX ON zeros (reading)
INSERT INTO zeros (id, other) VALUES ('-0', '-0'), (-1, 1), (1, -1)
INSERT INTO zeros VALUES (0)
INSERT INTO zeros VALUES (2, 2, 0)
SELECT * FROM zeros ORDER BY id
SELECT id FROM zeros WHERE id = 0
SELECT reading FROM zeros WHERE reading = 0
SELECT other FROM zeros WHERE other >= 0 ORDER BY other
SELECT id FROM zeros WHERE id > '-0' OR id < '-0'
SELECT id FROM zeros WHERE id IN (0, '-0')
SELECT id FROM zeros WHERE id = 0 AND id::text = '-0'
SELECT x, id FROM (VALUES (0::float8)) v (x) JOIN zeros ON id = x
SELECT min(other), max(reading) FROM zeros WHERE other >= 0
UPDATE zeros SET id = 0, reading = -reading, other = abs(other) WHERE id = 0 RETURNING *
SELECT * FROM zeros ORDER BY other
COPY (SELECT -id FROM zeros) TO STDOUT
SELECT column_default FROM information_schema.columns WHERE table_name = 'zeros' AND column_name = 'reading'
