SELECT id, k + m, k - f, m * m, m * f, -m, -f, k / 2, -k / 3, k % 3, MOD(-k, 3), m % 2, k * 3000000000 FROM u
SELECT id, m / 3, f / NULLIF(k, 0), CASE WHEN k = 0 THEN NULL ELSE 7 / k END, 1 / 2.0 FROM u -- DuckDB: SELECT id, m::DOUBLE / 3, f / NULLIF(k, 0), 7 / NULLIF(k, 0), 0.5 FROM u
SELECT id FROM u WHERE k <> 0 AND 8 / k > 2
SELECT id, ABS(m), ABS(f), SIGN(m), SIGN(k), FLOOR(m), CEIL(m), FLOOR(f), CEILING(f), FLOOR(k), ROUND(m), ROUND(m, 1), ROUND(f), ROUND(f, 2), ROUND(k * 7, -1) FROM u
SELECT id, POWER(k, 2), SQRT(k), EXP(k), LN(k + 1), LOG10(k + 1) FROM u
SELECT id, CAST(m AS INTEGER), CAST(f AS BIGINT), CAST(m AS DECIMAL(5, 1)), CAST(f AS DECIMAL(9, 2)), CAST(k AS DOUBLE), CAST('12' AS INT), CAST(' 1.55' AS DECIMAL(4, 1)) FROM u
SELECT id, CAST(m AS VARCHAR), CAST(k AS TEXT), CAST(d AS VARCHAR), CAST(ts AS VARCHAR), CAST(ok AS VARCHAR), CAST(ts AS DATE), CAST(d AS TIMESTAMP), k::VARCHAR, m::DOUBLE FROM u
SELECT id, k = m, m < f, k IN (1, 2.5, NULL), k NOT IN (1, 2), k BETWEEN 0.5 AND m, w IN ('a', 'abc', 'ab '), w > 'é', w = 'a ', f = 0, m = 1.504, k IN (1.4) FROM u
SELECT id, ok AND k > 1, ok OR k > 1, NOT ok, ok IS TRUE, ok IS NOT TRUE, ok IS FALSE, ok IS NOT FALSE, k IS DISTINCT FROM m, w IS NULL FROM u
SELECT id, COALESCE(k, m, 7), NULLIF(k, 1), CASE k WHEN 1 THEN 'one' WHEN 2 THEN 'three' END, CASE WHEN ok THEN 1 ELSE 0.25 END, GREATEST(k, m, f), LEAST(w, 'b') FROM u
SELECT id, UPPER(w), LOWER(w), LENGTH(w), CHAR_LENGTH(w), w || '"\' || w, CONCAT(w, '-', k), REPLACE(w, 'a', 'xx'), REPLACE(w, '', 'x'), '😀' FROM u
SELECT id, SUBSTRING(w FROM 2), SUBSTRING(w FROM 2 FOR 1), SUBSTRING(w, 0, 2), SUBSTR(w, k + 1, 9) FROM u
SELECT id, POSITION('z' IN w), TRIM(w), LTRIM(w), RTRIM(w), TRIM(LEADING 'a' FROM w), SPLIT_PART(w, ',', 2), SPLIT_PART(w, ',', -1) FROM u
SELECT id, w LIKE 'a%', w NOT LIKE '%b%c', w LIKE '___', w LIKE 'a!%b' ESCAPE '!', w ILIKE 'a_%', w NOT ILIKE 'É%', w LIKE w, w LIKE '%a%b', w LIKE '' FROM u
SELECT id, REGEXP_LIKE(w, '^a.'), REGEXP_EXTRACT(w, '[a-z]+'), REGEXP_EXTRACT(w, ',(.),', 1) FROM u -- DuckDB: SELECT id, regexp_matches(w, '^a.'), REGEXP_EXTRACT(w, '[a-z]+'), REGEXP_EXTRACT(w, ',(.),', 1) FROM u
SELECT id, EXTRACT(YEAR FROM d), EXTRACT(QUARTER FROM d), MONTH(d), EXTRACT(WEEK FROM ts), EXTRACT(DAY FROM d), EXTRACT(DOY FROM d), EXTRACT(ISODOW FROM ts), HOUR(ts), MINUTE(ts), SECOND(ts), EXTRACT(EPOCH FROM ts) FROM u
SELECT id, DATE_TRUNC('month', ts), DATE_TRUNC('week', ts), DATE_TRUNC('quarter', ts), DATE_TRUNC('hour', ts), CAST(DATE_TRUNC('year', d) AS DATE) FROM u
SELECT id, CAST(d + INTERVAL '1' MONTH AS DATE), CAST(d - INTERVAL '1' YEAR AS DATE), CAST(d - INTERVAL '90' DAY AS DATE), ts + INTERVAL '1' HOUR, ts + k * INTERVAL '1' DAY, ts - INTERVAL '1' MONTH FROM u
SELECT id, d < '2027-01-01', ts >= '2024-02-29', d < ts, ts = TIMESTAMP '2024-02-29 23:59:59', d = DATE '2024-02-29', TIMESTAMP '2024-02-29 23:59:59.123456' FROM u
SELECT id, TIMESTAMPDIFF(DAY, d, ts), TIMESTAMPDIFF(HOUR, ts, d) FROM u -- DuckDB: SELECT id, date_sub('day', d::TIMESTAMP, ts), date_sub('hour', ts, d::TIMESTAMP) FROM u
SELECT id AS "value", k AS count, d AS day, w AS language FROM u
SELECT id, COALESCE(d, ts), CASE WHEN ok THEN d ELSE ts END, ts BETWEEN d AND DATE '2027-01-03', d IN (ts, DATE '2026-12-31'), CONCAT(m, d) FROM u
SELECT id, COALESCE(m, f), NULLIF(k, m) FROM u
SELECT d FROM u UNION SELECT ts FROM u
SELECT id, CAST(INTERVAL '1' DAY + d AS DATE), '\u0022	%s$0' FROM u
