package dev.deltaforge.benchmarks.tpch;

/**
 * The queries in SQL. Q1 gives the sums and the count from which its averages follow, and Q9 gives
 * each nation's key in place of its name.
 */
enum TpchQuery {
  Q1(
      """
      SELECT returnflag, linestatus, sum(quantity), sum(price), sum(price * (1 - discount)),
        sum(price * (1 - discount) * (1 + tax)), sum(discount), count(*)
      FROM lineitem WHERE shipdate <= DATE '1998-09-02' GROUP BY ALL"""),
  Q3(
      """
      SELECT sum(price * (1 - discount)), orderdate, orderkey, shippriority
      FROM customer JOIN orders USING (custkey) JOIN lineitem USING (orderkey)
      WHERE segment = 'BUILDING' AND orderdate < DATE '1995-03-15' AND shipdate > DATE '1995-03-15'
      GROUP BY ALL ORDER BY 1 DESC, 2, 3 LIMIT 10"""),
  Q4(
      """
      SELECT priority, count(*) FROM orders
      WHERE orderdate >= DATE '1993-07-01' AND orderdate < DATE '1993-10-01'
        AND orderkey IN (SELECT orderkey FROM lineitem WHERE commitdate < receiptdate)
      GROUP BY ALL"""),
  Q6(
      """
      SELECT sum(price * discount) FROM lineitem
      WHERE shipdate >= DATE '1994-01-01' AND shipdate < DATE '1995-01-01'
        AND discount BETWEEN 0.05 AND 0.07 AND quantity < 24"""),
  Q9(
      """
      SELECT nationkey, year(orderdate), sum(lineitem.price * (1 - discount) - cost * quantity)
      FROM lineitem JOIN part USING (partkey) JOIN partsupp USING (partkey, suppkey)
        JOIN supplier USING (suppkey) JOIN orders USING (orderkey)
      WHERE part.name LIKE '%green%' GROUP BY ALL"""),
  Q18(
      """
      SELECT total, orderdate, orderkey, name, quantity
      FROM customer JOIN orders USING (custkey)
        JOIN (SELECT orderkey, sum(quantity) AS quantity FROM lineitem GROUP BY ALL) USING (orderkey)
      WHERE quantity > 300 ORDER BY 1 DESC, 2, 3 LIMIT 100""");

  final String sql;

  TpchQuery(String sql) {
    this.sql = sql;
  }
}
