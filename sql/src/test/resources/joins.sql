SELECT t.id, a, b FROM t JOIN s ON t.k = s.k
SELECT k, a, b FROM t JOIN s USING (k)
SELECT k, a, b FROM t FULL JOIN s USING (k)
SELECT * FROM t NATURAL JOIN s
SELECT t.id, b FROM t LEFT JOIN s ON t.k = s.k
SELECT t.id, b FROM t RIGHT JOIN s ON t.k = s.k AND a > 1
SELECT t.id, b FROM t FULL JOIN s ON t.k = s.k AND a < b
SELECT t.id, b FROM t LEFT JOIN s ON a < b
SELECT t.id, b FROM t LEFT JOIN s ON FALSE
SELECT t.id, b FROM t LEFT JOIN s ON t.k = s.k WHERE b > 1
SELECT t.id, b FROM t LEFT JOIN s ON t.k = s.k WHERE b IS NULL
SELECT t.id, b FROM t JOIN s ON t.k IS NOT DISTINCT FROM s.k
SELECT t.id, one FROM t LEFT JOIN (SELECT k, 1 AS one FROM s) x ON t.k + 1 = x.k
SELECT t.id, m FROM t JOIN u ON a = m
SELECT x.id, y.id AS other FROM u x JOIN u y ON x.f = y.m
SELECT t.id, b, w FROM t, u, s WHERE t.k = s.k AND s.b = u.k AND (a = 1 AND ok OR a = 2 AND NOT ok)
SELECT a, b FROM t CROSS JOIN s
SELECT k FROM t UNION SELECT m FROM u
SELECT k FROM t UNION ALL SELECT b FROM s UNION ALL SELECT NULL
SELECT k, a FROM t EXCEPT SELECT k, b FROM s
SELECT k FROM t INTERSECT SELECT k FROM s INTERSECT SELECT k FROM u
SELECT 1 AS one, 'two' AS two, NULL AS three
SELECT id, name FROM t JOIN (VALUES (1, 'one'), (2.0, 'three'), (NULL, NULL)) AS v (n, name) ON a = n
WITH x AS (SELECT k, a + 1 AS n FROM t) SELECT p.n, q.n AS o FROM x p JOIN x q ON p.k = q.n
