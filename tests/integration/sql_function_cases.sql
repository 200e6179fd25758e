CREATE TABLE words (s text, v varchar(6), c char(5), n int)
INSERT INTO words VALUES ('', '', '', 0), ('a', 'A', 'a', 1), ('héllo wörld', 'é_%', 'ab ', -2), ('  x,y,,z  ', 'x\y', '日本', 3), (NULL, NULL, NULL, NULL), ('it''s a1b', 'Ab', 'x', 40)
SELECT length(s), length(v), length(c), octet_length(c), char_length(s), lower(s), upper(s), upper(c), initcap(s), reverse(s), ascii(s), md5(s), hashtext(s), quote_ident(v), quote_literal(v), quote_nullable(s), quote_nullable(n) FROM words
SELECT hashtext(repeat('xé', n) || 'q'), hashtext(left('abcdefghijklmnopqrstuvwxyz', n)) FROM generate_series(0, 26) n
SELECT left(s, n), right(s, n), substr(s, n), substr(s, n, 3), substring(s FROM 2 FOR abs(n)), substring(s FOR 2), lpad(s, n), rpad(s, n + 4, 'é-'), lpad(s, 20, ''), repeat(v, n) FROM words
SELECT trim(s), ltrim(s), rtrim(s, ' zd'), trim(BOTH 'hd' FROM s), trim(LEADING FROM s), position('l' IN s), strpos(s, ''), replace(s, ',', '--'), replace(s, '', 'x'), translate(s, 'lé,', 'ü'), starts_with(s, 'h') FROM words
SELECT split_part(s, ',', 1), split_part(s, ',', 3), split_part(s, ',', -1), split_part(s, '', 1), split_part(s, ' ', 9), concat(s, n, c, true), concat_ws(v, s, n, NULL, c), format('%s|%L|%2$s|%%|%I', s, v, 'a B') FROM words
SELECT s LIKE 'h%', s LIKE '_', s LIKE '%l_o%', v LIKE '%\%', v LIKE '_!_%' ESCAPE '!', v LIKE 'x\y' ESCAPE '', v ILIKE 'a%', c LIKE 'a', c LIKE 'a%', s NOT LIKE '%', s NOT ILIKE '%W_RLD', s LIKE ANY (ARRAY['a', 'h%']) FROM words
SELECT s ~ '^h.l+o\s', s ~* '^A$', s !~ '[[:digit:]]', s ~ '\ya\d', v ~ '[%\\]', c ~ 'a$', s ~ '(?i)IT', s ~ '^[^]a]', substring(s FROM 'l+o'), substring(s FROM '(a|w)(.)'), substring(s FROM '(q)?a') FROM words
SELECT regexp_replace(s, 'l', 'L'), regexp_replace(s, '(l+)(o)?', '[\2\1\&\\]', 'g'), regexp_replace(s, 'x*', '-', 'g'), regexp_replace(s, 'A|a1', '', 'gi') FROM words
SELECT 'a' ~ '('
SELECT 'a' LIKE '\'
SELECT substr('abc', 1, -1)
SELECT split_part('a', ',', 0)
SELECT format('%s %s', 1)
SELECT format('%z')
SELECT chr(233), chr(128512), to_hex(-1), to_hex(255::bigint), quote_literal(true), length('\x0102'::bytea), substring('\x010203'::bytea FROM 2), position('\x03'::bytea IN '\x0103'::bytea)
SELECT encode(sha224('a'), 'hex'), encode(sha512('a'), 'base64'), encode(sha384('a'), 'escape'), encode(convert_to(repeat('x', 57), 'UTF8'), 'base64'), decode('YWJj ZA==', 'base64'), decode('6F6b', 'hex'), decode('a\\\001', 'escape'), convert_from('\xc3a9', 'utf8')
SELECT decode('YQ', 'base64')
SELECT lower(1)
SELECT length('a', 'b', 'c')
SELECT abs('x')
SELECT x, abs(x), round(x), round(x, 2), round(x, -1), round(x, -3), trunc(x), trunc(x, 1), trunc(x, -2), ceil(x), floor(x), sign(x), scale(x), div(x, 0.7), mod(x, 3) FROM (VALUES (0), (1.5), (-2.5), (1234.5678), (-0.004), (-1555), (99999999999999999999999999999999999999999.995), (NULL)) v (x)
SELECT round(x), trunc(x), ceil(x), floor(x), abs(x), sign(x), sqrt(abs(x)), x ^ 2, exp(x), ln(abs(x)), log(abs(x)) FROM (VALUES (2.5::float8), (-3.5), (10)) v (x)
SELECT round(5), abs(-5::smallint), mod(7, -2), power(2, 10), 5 & 3, 5 | 3::bigint, 5 # 3, ~5, 1 << 31, 1::bigint << 40, -8 >> 1, pi(), random() < 1, @ -2
SELECT abs(-2147483648)
SELECT sqrt(-1::float8)
SELECT round(1.5::float8, 1)
SELECT nullif(n, 1), nullif(n, 1.0), nullif(n, 3::bigint), nullif(v, 'A'), nullif(c, 'a'), greatest(n, 1, NULL), least(n, 0.5), greatest(v, s), n IS DISTINCT FROM 1, n IS NOT DISTINCT FROM NULL, (n > 0) IS TRUE, (n > 0) IS NOT FALSE, (n > 0) IS UNKNOWN, num_nulls(s, n, 1) FROM words
SELECT (n, s) = (1, 'a'), (n, s) <> (1, NULL), (n, s) < (1, 'b'), (n, s, v) >= (1, 'a', NULL), (n, s) IS NULL, (n, 1) IS NOT NULL, (n, s) IS DISTINCT FROM (NULL, NULL), (n, v) IN ((1, 'A'), (3, NULL)), (n, v) NOT IN ((1, 'A')) FROM words
SELECT n = ANY ('{1,NULL}'), n <> ALL ('{1,3}'), n > ALL ('{}'), n = ANY (NULL), v = ANY (ARRAY['A', 'Ab']), n = ANY (ARRAY[1.0, 3]), (ARRAY[s, v])[n], (ARRAY[1, 2, 3])[n:], (ARRAY[1, 2, 3])[:n], ARRAY[n, 0.5], ARRAY[]::text[], ARRAY[n]::text[] FROM words
SELECT ARRAY[]
SELECT 1 = ANY (2)
SELECT avg(n), avg(n::numeric), avg(n::float8), sum(n::float4), bool_and(n > 0), bool_or(n > 0), every(n < 50), string_agg(s, ';' ORDER BY n), string_agg(DISTINCT v, NULL), array_agg(n ORDER BY s DESC), array_agg(DISTINCT n % 2), count(*) FILTER (WHERE n > 0), sum(n * interval '1 hour'), max(ARRAY[n]) FROM words
SELECT avg(n), array_agg(n), string_agg(s, ''), bool_and(true), sum(n) FROM words WHERE false
SELECT sum('1')
SELECT sum(s) FROM words
SELECT string_agg(DISTINCT s, ',' ORDER BY n) FROM words
SELECT lower(s) FILTER (WHERE true) FROM words
SELECT s COLLATE "C" < 'b', date('2024-01-02'::timestamp), text(n), int8(n) FROM words
DROP TABLE words
SET TimeZone = 'America/New_York'
CREATE TABLE times (t timestamptz)
INSERT INTO times VALUES ('2024-11-03 05:30:15.123456Z'), ('2024-11-03 06:30Z'), ('2021-01-03 12:00Z'), ('1999-12-31 23:59:59.5'), ('2001-01-01'), ('0011-06-15 BC'), (NULL)
SELECT unit, date_trunc(unit, t), date_trunc(unit, t::timestamp), date_trunc(unit, t::date), date_trunc(unit, t, 'Asia/Kolkata') FROM times, unnest('{millennium,century,decade,year,quarter,month,week,day,hour,minute,second,milliseconds,microseconds}'::text[]) unit
SELECT unit, date_part(unit, t), date_part(unit, t::timestamp), date_part(unit, t::date) FROM times, unnest('{millennium,century,decade,year,isoyear,quarter,month,week,day,dow,isodow,doy,hour,minute,second,ms,us,epoch}'::text[]) unit
SELECT extract(epoch FROM t), extract(epoch FROM t::date), extract(second FROM t), extract(milliseconds FROM t), extract(year FROM t::timestamp), extract(timezone FROM t), extract(timezone_hour FROM t), isfinite(t) FROM times
SELECT t AT TIME ZONE 'UTC', t AT TIME ZONE 'Europe/Berlin', t AT TIME ZONE 'CET', t AT TIME ZONE '+03', t::timestamp AT TIME ZONE 'pst', t::timestamp AT TIME ZONE 'Asia/Tokyo' FROM times
SELECT to_char(t, 'YYYY-MM-DD"T"HH24:MI:SS.US OF'), to_char(t, 'FMDay, FMDD FMMonth YY hh12:mi am'), to_char(t, 'DAY|dy|MON|month|Q|IYYY-IW-ID|DDD|D|WW|W|MS|FF2|SSSS|TZH:TZM'), to_char(t::date, 'YYYYMMDD'), to_char(t, '') FROM times
SELECT extract(hour FROM date '2024-01-01')
SELECT date_trunc('fortnight', now())
SELECT now() AT TIME ZONE 'Nowhere'
SELECT date_trunc('day', 'infinity'::timestamp), date_part('year', '-infinity'::date), date_part('day', 'infinity'::timestamp), to_timestamp(1.5), make_date(2024, 2, 29), make_date(-44, 3, 15), make_timestamp(2024, 1, 2, 3, 4, 5.5), make_timestamptz(2024, 7, 2, 24, 0, 0)
SELECT make_date(2023, 2, 29)
SELECT generate_series(timestamptz '2024-03-09 12:00', '2024-03-12', '1 day'), generate_series(1.0, 0, -0.5), generate_series(9223372036854775806, 9223372036854775807) -- ordered
SELECT generate_series(1, 2, 0)
DROP TABLE times
SELECT regexp_match(s, '(l+)(x)?o'), regexp_match(s, 'A', 'i'), regexp_split_to_array(s, ',|\s+'), regexp_split_to_array(s, ''), regexp_split_to_array(s, 'l*'), regexp_split_to_array(s, '$') FROM words
SELECT s, regexp_matches(s, '[a-z]*', 'g'), regexp_matches(s, '(.),(.)'), regexp_split_to_table(s, ',') FROM words
SELECT regexp_match('a', 'a', 'g')
SELECT n, f, to_char(n, f) FROM unnest('{0,0.004,-0.004,0.5,-0.5,1,-1.005,10,12.5,-120,999.999,1234.5,-1234567.891}'::numeric[]) n, unnest('{9,0,999,099,909,9.9,0.00,990.09,99.90,"9,999","9,999,990.00","0,000.9",9G999D99}'::text[]) p, unnest('{"",FM}'::text[]) m, concat(m, p) f
SELECT to_char(7, '000'), to_char(-5000000000, 'FM9,999,999,999.00'), to_char(1234, '99.9'), to_char(0, 'FM9.99'), user = current_role
SELECT to_date('2024-02-29', 'YYYY-MM-DD'), to_date('20240102', 'yyyymmdd'), to_date('1/2/24', 'DD.MM.YYYY'), to_date('2024 3', 'YYYY-MM'), to_timestamp('2024-01-02 23:04:5', 'YYYY-MM-DD HH24:MI:SS')
SELECT to_date('2023-02-29', 'YYYY-MM-DD')
SELECT to_timestamp('2023-02-28 24', 'YYYY-MM-DD HH24')
