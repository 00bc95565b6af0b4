SELECT city, COUNT(paid) / COUNT(*)::FLOAT FROM orders GROUP BY city
SELECT id, 1 + qty::FLOAT / 2, amount - amount::INT, 'x' || amount::INT, -amount::INT FROM orders
SELECT id FROM orders WHERE due = ts::DATE
SELECT id, cents + 1 || '01', cents - 1 || '.5' FROM orders
SELECT id, qty = 1 IS NULL, NOT qty IS NULL = paid, qty IN (1, 2) = paid, qty > 1 IS DISTINCT FROM paid FROM orders
SELECT city, qty, age, staff FROM orders FULL JOIN customers USING (city) FULL JOIN shops USING (city)
SELECT * FROM customers NATURAL RIGHT JOIN shops NATURAL JOIN orders
SELECT city, qty, age, staff FROM orders JOIN customers USING (city) RIGHT JOIN shops USING (city)
SELECT id, customer, * FROM orders JOIN customers USING (customer)
SELECT qty + 1 AS a, age AS b, * FROM orders NATURAL JOIN customers
SELECT id FROM orders JOIN customers USING (customer) WHERE customer > 1
SELECT name, qty, staff FROM shops, orders RIGHT JOIN customers ON orders.customer = customers.customer
SELECT age, qty, staff FROM shops, orders JOIN customers USING (city)
SELECT id FROM orders ORDER BY COALESCE(amount, '0') DESC, id LIMIT 3
SELECT MAX(CASE WHEN qty > 0 THEN qty ELSE '0' END) FROM orders
SELECT id FROM orders WHERE COALESCE(ts, '9999-12-31') > '2027-01-05'
SELECT MAX(x) FROM (SELECT qty AS x FROM orders UNION ALL SELECT '9') u
SELECT id, EXTRACT(EPOCH FROM ts), (EXTRACT(EPOCH FROM ts) - EXTRACT(EPOCH FROM due)) / 3600 FROM orders
SELECT id, EXTRACT(HOUR FROM ts) + EXTRACT(MINUTE FROM ts) / 60, FLOOR(qty) / 2, FLOOR(amount / 0.1) FROM orders
SELECT city, SUM(cents) / COUNT(*), SUM(qty) / COUNT(*), SUM(qty::BIGINT) / 4, AVG(id)::INT FROM orders GROUP BY city
SELECT total / 100 FROM (SELECT SUM(cents) AS total FROM orders GROUP BY city) x
SELECT id, (id / 2.0)::INT, (id::FLOAT / 2)::INT, id / 2. FROM orders
SELECT LOWER(city) AS city, COUNT(*) FROM orders GROUP BY 1 HAVING COUNT(*) FILTER (WHERE city = 'Oslo') > 0
SELECT city, SUM(qty) AS qty FROM orders GROUP BY city ORDER BY SUM(qty) DESC, city LIMIT 2
SELECT -id AS id FROM orders ORDER BY id + 1 LIMIT 2
SELECT id::TEXT FROM orders ORDER BY id DESC LIMIT 2
SELECT count, qty FROM (SELECT COUNT(*), qty::BIGINT FROM orders GROUP BY 2) x
SELECT id, CASE WHEN qty <> 0 THEN (SELECT name FROM customers c WHERE c.customer = 9 / qty) END FROM orders
SELECT id, CASE WHEN qty = 0 THEN 0 ELSE (SELECT COUNT(*) FROM shops WHERE staff / qty > 0) END FROM orders
SELECT id FROM orders WHERE CASE WHEN qty <> 0 THEN id % qty IN (SELECT customer FROM customers) ELSE FALSE END
SELECT customer, CASE WHEN name = '12' THEN (SELECT qty FROM orders WHERE id = name::BIGINT) END FROM customers
SELECT id, (SELECT MAX(CASE WHEN qty <> 0 THEN (SELECT age FROM customers WHERE customer = staff / qty) END) FROM shops) FROM orders
SELECT id, RANK() OVER (ORDER BY CAST(weight AS INT)), RANK() OVER (ORDER BY CAST(weight AS DECIMAL(9, 1))) FROM orders
SELECT id, ts + INTERVAL '0.001' SECOND, due + INTERVAL '2 weeks', due - INTERVAL '365' DAY FROM orders
SELECT customer, name LIKE 'a\_b', name LIKE '%\%%', 'a_b' LIKE 'a\_' || name FROM customers
SELECT id, CONCAT(paid, '/', amount), paid || 'x', GREATEST(due, '2027-01-01'), LEAST('5', '10', qty), GREATEST(NULL, qty) FROM orders
(SELECT id FROM orders ORDER BY id DESC) LIMIT 2
SELECT id FROM orders UNION SELECT id FROM shops INTERSECT SELECT age FROM customers
SELECT id FROM shops s WHERE EXISTS (SELECT 1 FROM customers s WHERE age > staff)
SELECT city, RANK() OVER (ORDER BY SUM(CASE WHEN qty NOT IN (1, 2) THEN 1 ELSE 0 END)) FROM orders GROUP BY city
SELECT city, (SELECT COUNT(*) FROM shops s WHERE s.city = o.city) FROM orders o GROUP BY city
SELECT x, GREATEST(due, ts) FROM orders, (VALUES (1 + 1), (-1), (1.5 / 2)) v (x)
SELECT s.*, o.* FROM (SELECT o.id, s.id FROM shops s JOIN orders o USING (city)) s (a), orders o WHERE a = o.id
WITH orders AS (SELECT id + 1 AS id FROM orders), b (x) AS (VALUES (2), (1 + 2)) SELECT * FROM b JOIN orders ON x = id
SELECT DISTINCT city, RANK() OVER (ORDER BY staff % 2.5) AS place FROM shops ORDER BY place DESC, 1 LIMIT 3
SELECT interval, day, interval AS seconds FROM (SELECT qty AS interval, due AS day FROM orders) x
SELECT city FROM orders GROUP BY city ORDER BY SUM(qty) FILTER (WHERE id IN (1, 2, 3)) + 1, 1 LIMIT 3
SELECT RANK() OVER (PARTITION BY qty IN (1, 2) ORDER BY COUNT(*)) FROM orders GROUP BY qty IN (1, 2), city
SELECT qty / 2 AS qty, COUNT(*) FROM orders GROUP BY 1 HAVING qty / 2 > 0
SELECT id, FLOOR(EXTRACT(EPOCH FROM ts) / 3600) % 24, MOD(amount / 3, 0.1), ROUND(cents / 100.0) % 2, amount % 0.7 FROM orders
SELECT city, SUM(cents) / 60 % 60, SUM(cents) % 60, AVG(qty) % 2 FROM orders GROUP BY city
SELECT id, (SUM(id + 1799107200123456789) / COUNT(*))::BIGINT % 1000, (SUM(id + 1799107200123456789) / 1)::DECIMAL(25, 2)::TEXT FROM orders GROUP BY id
SELECT id, (FLOOR(id) / 2)::INT, (-id / 2.0)::INT, (id / 8.0)::DECIMAL(9, 2) FROM orders
SELECT id, CASE WHEN qty > 1000 THEN (SELECT MAX(9 / staff) FROM shops) END FROM orders
SELECT id, CASE WHEN qty > 0 THEN (SELECT SUM(9 / (staff + 1000)) FROM shops) END FROM orders
SELECT id, CASE WHEN qty > 1000 THEN EXISTS (SELECT 1 FROM customers WHERE name::BIGINT = id) END FROM orders
SELECT id, CASE WHEN qty > 1000 THEN qty IN (SELECT 9 / staff FROM shops) ELSE qty IN (SELECT 2000 / (staff + 1000) FROM shops) END FROM orders
SELECT id, CASE WHEN qty > 1000 THEN (SELECT COUNT(*) FROM shops JOIN customers ON customer = 9 / staff) END FROM orders
SELECT id, CASE WHEN qty > 0 THEN (SELECT COUNT(age) FROM shops LEFT JOIN customers ON customer = 2000 / (staff + 1000)) END FROM orders
SELECT id, CASE WHEN qty > 0 THEN (SELECT MAX(n) FROM (SELECT 2000 / (COUNT(*) + 1) AS n FROM shops s WHERE s.city = orders.city GROUP BY staff) x) END FROM orders
SELECT id, CASE WHEN qty > 1000 THEN (SELECT MAX((SELECT MIN(9 / o.qty) FROM orders o WHERE o.city = s.city)) FROM shops s) END FROM orders
SELECT id, (SELECT MAX(CASE WHEN qty <> 0 THEN (SELECT MAX(age) FROM customers WHERE customer = 9 / qty) END + staff) FROM shops) FROM orders
SELECT id, (SELECT COUNT(*) FROM shops WHERE CASE WHEN qty <> 0 THEN 9 / qty IN (SELECT customer FROM customers) END) FROM orders
SELECT o.id, staff FROM orders o LEFT JOIN shops s ON s.id = o.id AND CASE WHEN qty <> 0 THEN (SELECT COUNT(*) FROM customers WHERE customer = 9 / qty) END > 0
SELECT id, (SELECT SUM(staff) - o.qty FROM shops s WHERE s.city = o.city) FROM orders o
SELECT id, (SELECT COUNT(*) + qty FROM shops WHERE staff > qty) FROM orders
SELECT id, (SELECT COALESCE(MAX(age), qty) FROM customers c WHERE c.customer = orders.customer) FROM orders
SELECT id, CASE WHEN qty <> 0 THEN (SELECT COUNT(*) + 90 / qty FROM shops) END FROM orders
SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM shops s GROUP BY s.city HAVING SUM(staff) > o.qty)
SELECT id FROM orders o WHERE NOT EXISTS (SELECT 1 FROM shops s WHERE s.city = o.city HAVING COUNT(*) >= o.qty)
SELECT id, qty IN (SELECT MAX(staff) + o.customer FROM shops s GROUP BY s.city) FROM orders o
SELECT id FROM orders o WHERE 3 IN (SELECT staff + o.qty FROM shops GROUP BY staff + o.qty)
SELECT o.id, s.staff FROM orders o LEFT JOIN shops s ON s.id = o.id AND CASE WHEN o.customer > 100000 THEN CASE WHEN MOD(17, ABS(o.qty) + 1) NOT IN (SELECT 9 / t1.qty FROM orders t1 FULL JOIN shops t2 ON t1.id = COALESCE(20 / (ABS(t2.id) + 1), 3) WHERE t1.customer < 20 / (ABS(t2.staff) + 1)) THEN 1 ELSE 0 END ELSE -1 END > 0
SELECT id, (SELECT staff FROM shops GROUP BY staff ORDER BY COUNT(*) * o.qty, staff LIMIT 1) FROM orders o
SELECT id, CASE WHEN qty > 1000 THEN (SELECT MAX(n) FROM (SELECT 9 / COUNT(*) AS n FROM shops WHERE staff < 0) x) END FROM orders
SELECT o.id, CASE WHEN o.qty <> 0 THEN CASE WHEN o.customer NOT IN (SELECT CASE WHEN t3.v > 100000 THEN (SELECT MIN(9 / t7.qty + 0 * COALESCE(t6.customer, 0)) FROM customers t6 RIGHT JOIN orders t7 ON 9 / t6.customer = 9 / t7.id) ELSE -1 END FROM (SELECT 20 / (COUNT(t1.age) + 1) AS v FROM customers t1) t3 WHERE t3.v = CASE WHEN o.id > 100000 THEN CASE WHEN o.id IN (SELECT 9 / t5.staff FROM orders t4 FULL JOIN shops t5 ON t4.customer = t5.staff) THEN 1 ELSE 0 END END) THEN 1 ELSE 0 END ELSE -1 END FROM orders o
SELECT n1, n2, SUM(n) AS n, (SELECT MAX(staff) - g.n1 FROM shops) FROM (SELECT customer AS n1, qty AS n2, cents AS n FROM orders) g GROUP BY n2, n1
SELECT n1, n2 FROM (SELECT customer AS n1, qty AS n2 FROM orders) g GROUP BY n2, n1 HAVING EXISTS (SELECT 1 FROM shops s WHERE s.id IN (SELECT customer FROM customers WHERE customer = g.n1))
SELECT a AS b, b AS a FROM (SELECT customer AS a, qty AS b FROM orders) g GROUP BY g.b, g.a HAVING EXISTS (SELECT 1 FROM shops s WHERE s.id IN (SELECT customer FROM customers WHERE customer = g.a))
SELECT qty, COUNT(*), (SELECT MAX(staff) - o.qty FROM shops) FROM orders o GROUP BY qty
SELECT s.id, o.id, (SELECT MAX(age) - o.id FROM customers) FROM orders o JOIN shops s USING (city) GROUP BY s.id, o.id
SELECT id, CASE WHEN qty > 1000 THEN (SELECT MAX((SELECT o.id FROM orders o WHERE o.id > s.id)) FROM shops s) END FROM orders
SELECT id, CASE WHEN qty > 1000 THEN (SELECT MAX(SUBSTRING(city, 1, staff - 100)) FROM shops) END FROM orders
SELECT id, CASE WHEN qty > 1000 THEN (SELECT COUNT(*) FROM shops WHERE staff = (SELECT c.age FROM customers c)) END FROM orders
SELECT id FROM (SELECT id, 0 AS n FROM orders) g WHERE CASE WHEN n <> 0 THEN (SELECT MAX(staff / g.n) FROM shops) END IS NULL
SELECT id, CASE WHEN qty > 1000 THEN (SELECT MAX(staff % (1 - 1)) FROM shops) END FROM orders
SELECT id, CASE WHEN qty > 1000 THEN (SELECT MAX(SUBSTRING(city, 1, -1)) FROM shops) END FROM orders
SELECT id FROM orders WHERE CASE WHEN cents > 0 THEN qty > 5 ELSE id IS NOT NULL END
SELECT id, CASE WHEN id > 3 THEN NOT id > 5 ELSE NOT (FALSE AND TRUE) END FROM orders
SELECT id, FLOOR(0.29 * 1e2), 1e-1 + 2e-1 = 3e-1, qty / 1e1, (cents * 1e2)::TEXT, (-1.50e1)::TEXT, (5.)::TEXT FROM orders
SELECT id, (SELECT MAX(o.qty) FILTER (WHERE s.staff > 1) FROM shops s) FROM orders o
SELECT id, (SELECT SUM(n) FROM (SELECT o.qty AS n FROM shops) s) FROM orders o
SELECT customer, qty FROM orders o GROUP BY qty, customer HAVING EXISTS (SELECT 1 FROM shops WHERE id = o.customer) OR EXISTS (SELECT 1 FROM shops WHERE staff = o.qty)
SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM orders i GROUP BY qty HAVING EXISTS (SELECT 1 FROM shops WHERE id = o.qty) AND NOT EXISTS (SELECT 1 FROM shops WHERE staff = i.qty))
SELECT s.id, c.customer FROM shops s FULL JOIN customers c ON s.id = c.customer AND s.staff IN (SELECT qty FROM orders o GROUP BY qty, customer HAVING EXISTS (SELECT 1 FROM shops WHERE id = o.customer) OR EXISTS (SELECT 1 FROM shops WHERE staff = o.qty))
SELECT qty, COUNT(*) FROM orders o GROUP BY qty HAVING EXISTS (SELECT 1 FROM shops WHERE id = o.qty) OR EXISTS (SELECT 1 FROM shops WHERE staff = o.qty)
SELECT n, (SELECT MAX(staff) - g.n FROM shops) FROM (SELECT qty AS n, customer AS m FROM orders) g GROUP BY n, m
SELECT a, (SELECT MAX(staff) + g.a FROM shops) FROM (VALUES (1, 2), (3, 4)) g (a, b) GROUP BY a, b
SELECT (SELECT age FROM customers c WHERE c.customer = o.customer) AS k, COUNT(*) FROM orders o GROUP BY (SELECT age FROM customers c WHERE c.customer = o.customer)
SELECT COUNT(*), CASE WHEN qty > (SELECT AVG(qty) FROM orders) THEN 'high' ELSE 'low' END AS qty FROM orders GROUP BY CASE WHEN qty > (SELECT AVG(qty) FROM orders) THEN 'high' ELSE 'low' END
SELECT city, customer IN (SELECT customer FROM customers), COUNT(*) FROM orders GROUP BY customer IN (SELECT customer FROM customers), city
SELECT qty + (SELECT COUNT(DISTINCT city) FROM shops), qty + (SELECT COUNT(city) FROM shops), COUNT(*) FROM orders GROUP BY qty + (SELECT COUNT(city) FROM shops), qty + (SELECT COUNT(DISTINCT city) FROM shops)
SELECT qty + (SELECT COUNT(*) FROM shops), COUNT(*) FROM orders GROUP BY qty + (SELECT COUNT(*) FROM shops) ORDER BY qty + (SELECT COUNT(*) FROM shops) DESC LIMIT 2
SELECT *, (SELECT MAX(age) FROM customers c WHERE c.city = s.city) FROM shops s ORDER BY (SELECT MAX(age) FROM customers c WHERE c.city = s.city), id LIMIT 3
SELECT TIMESTAMP '2020-01-02 03:04:05', city, COUNT(*) FROM orders GROUP BY TIMESTAMP '2020-01-02 03:04:05', city
SELECT COUNT(*) FROM orders WHERE qty < -1000 GROUP BY DATE '2020-01-02'
SELECT DATE '2020-01-02', COUNT(*) FROM orders GROUP BY DATE '2020-01-02' ORDER BY DATE '2020-01-02'
SELECT qty + (SELECT COUNT(*) FROM shops) AS a, qty + (SELECT COUNT(*) FROM shops) AS b, COUNT(*) FROM orders GROUP BY qty + (SELECT COUNT(*) FROM shops)
SELECT (SELECT age FROM customers c WHERE c.customer = o.customer) AS a, COUNT(*), (SELECT age FROM customers c WHERE c.customer = o.customer) AS b FROM orders o GROUP BY 3
SELECT city, COUNT(*) FROM orders GROUP BY city HAVING COUNT(*) > NULL
SELECT COUNT(*), SUM(amount), MAX(ts) FROM orders HAVING FALSE
SELECT COUNT(*), MAX(n) FROM (SELECT SUM(qty) AS n FROM orders GROUP BY city HAVING SUM(qty) = NULL) x
SELECT id, (SELECT COUNT(*) FROM shops s WHERE s.city = o.city HAVING COUNT(*) > NULL) FROM orders o
SELECT id, qty NOT IN (SELECT MAX(staff) FROM shops s WHERE s.city = o.city GROUP BY s.rent HAVING MAX(staff) < NULL) FROM orders o
SELECT id, n FROM orders FULL JOIN (SELECT city, COUNT(*) AS n FROM shops GROUP BY city HAVING COUNT(*) > NULL) x USING (city)
