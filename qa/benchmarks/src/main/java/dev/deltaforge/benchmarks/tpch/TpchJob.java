package dev.deltaforge.benchmarks.tpch;

import static dev.deltaforge.api.reduce.Reducers.count;
import static dev.deltaforge.api.reduce.Reducers.decimalSum;
import static java.math.BigDecimal.ONE;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.input.Input;
import java.math.BigDecimal;
import java.time.LocalDate;

/** The {@link TpchQuery queries} as one job. */
public final class TpchJob implements Job {
  record Line(
      long orderkey,
      int linenumber,
      long partkey,
      long suppkey,
      BigDecimal quantity,
      BigDecimal price,
      BigDecimal discount,
      BigDecimal tax,
      String returnflag,
      String linestatus,
      LocalDate shipdate,
      LocalDate commitdate,
      LocalDate receiptdate,
      String shipinstruct,
      String shipmode) {
    BigDecimal revenue() {
      return price.multiply(ONE.subtract(discount));
    }
  }

  record Order(
      long orderkey,
      long custkey,
      String status,
      BigDecimal total,
      LocalDate orderdate,
      String priority,
      int shippriority) {}

  record Customer(long custkey, String name, String segment) {}

  record Part(long partkey, String name) {}

  record Supplier(long suppkey, long nationkey) {}

  record Supply(long partkey, long suppkey, BigDecimal cost) {}

  private record Inputs(
      Rows<Line> lines,
      Rows<Order> orders,
      Rows<Customer> customers,
      Rows<Part> parts,
      Rows<Supplier> suppliers,
      Rows<Supply> supplies) {}

  @Override
  public void define(Pipeline pipeline) {
    Inputs in =
        new Inputs(
            pipeline.input(Input.of("lineitem", Line.class, "orderkey", "linenumber")),
            pipeline.input(Input.of("orders", Order.class, "orderkey")),
            pipeline.input(Input.of("customer", Customer.class, "custkey")),
            pipeline.input(Input.of("part", Part.class, "partkey")),
            pipeline.input(Input.of("supplier", Supplier.class, "suppkey")),
            pipeline.input(Input.of("partsupp", Supply.class, "partkey", "suppkey")));
    pipeline.output("q1", q1(in));
    pipeline.output("q3", q3(in));
    pipeline.output("q4", q4(in));
    pipeline.output("q6", q6(in));
    pipeline.output("q9", q9(in));
    pipeline.output("q18", q18(in));
  }

  record Flags(String returnflag, String linestatus) {}

  record Pricing(
      String returnflag,
      String linestatus,
      BigDecimal quantity,
      BigDecimal price,
      BigDecimal revenue,
      BigDecimal charge,
      BigDecimal discount,
      long lines) {}

  private static Rows<Pricing> q1(Inputs in) {
    LocalDate last = LocalDate.of(1998, 9, 2);
    return in.lines
        .filter(line -> !line.shipdate.isAfter(last))
        .groupBy(Flags.class, line -> new Flags(line.returnflag, line.linestatus))
        .aggregate(
            "q1 sums",
            Pricing.class,
            decimalSum(Line::quantity),
            decimalSum(Line::price),
            decimalSum(Line::revenue),
            decimalSum(line -> line.revenue().multiply(ONE.add(line.tax))),
            decimalSum(Line::discount),
            count());
  }

  record Amount(long key, BigDecimal amount) {}

  record Open(long orderkey, long custkey, LocalDate orderdate, int shippriority) {}

  record OpenLine(Open order, BigDecimal revenue) {}

  record Shipping(
      @Descending BigDecimal revenue, LocalDate orderdate, long orderkey, int shippriority) {}

  private static Rows<Shipping> q3(Inputs in) {
    LocalDate day = LocalDate.of(1995, 3, 15);
    var builders =
        in.customers
            .filter(it -> it.segment.equals("BUILDING"))
            .groupBy(Long.class, Customer::custkey);
    var unshipped =
        in.lines
            .filter(line -> line.shipdate.isAfter(day))
            .map(Amount.class, line -> new Amount(line.orderkey, line.revenue()))
            .groupBy(Long.class, Amount::key);
    return in.orders
        .filter(it -> it.orderdate.isBefore(day))
        .map(Open.class, it -> new Open(it.orderkey, it.custkey, it.orderdate, it.shippriority))
        .groupBy(Long.class, Open::custkey)
        .semiJoin("q3 customers", builders)
        .groupBy(Long.class, Open::orderkey)
        .join(
            "q3 lines",
            unshipped,
            OpenLine.class,
            (order, line) -> new OpenLine(order, line.amount))
        .groupBy(Open.class, OpenLine::order)
        .reduce("q3 revenue", decimalSum(OpenLine::revenue))
        .map(
            Shipping.class,
            (it, sum) -> new Shipping(sum, it.orderdate, it.orderkey, it.shippriority))
        .groupAll()
        .top("q3 top", 10, Shipping.class, it -> it);
  }

  record Priority(long orderkey, String priority) {}

  record Late(String priority, long orders) {}

  private static Rows<Late> q4(Inputs in) {
    var late =
        in.lines
            .filter(line -> line.commitdate.isBefore(line.receiptdate))
            .groupBy(Long.class, Line::orderkey);
    return in.orders
        .filter(it -> it.orderdate.getYear() == 1993 && (it.orderdate.getMonthValue() + 2) / 3 == 3)
        .map(Priority.class, it -> new Priority(it.orderkey, it.priority))
        .groupBy(Long.class, Priority::orderkey)
        .semiJoin("q4 lines", late)
        .groupBy(String.class, Priority::priority)
        .aggregate("q4 count", Late.class, count());
  }

  record Forecast(BigDecimal revenue) {}

  private static Rows<Forecast> q6(Inputs in) {
    BigDecimal least = new BigDecimal("0.05");
    BigDecimal most = new BigDecimal("0.07");
    BigDecimal many = new BigDecimal(24);
    return in.lines
        .filter(
            line ->
                line.shipdate.getYear() == 1994
                    && line.discount.compareTo(least) >= 0
                    && line.discount.compareTo(most) <= 0
                    && line.quantity.compareTo(many) < 0)
        .groupAll()
        .aggregate(
            "q6 sum", Forecast.class, decimalSum(line -> line.price.multiply(line.discount)));
  }

  record Sale(long partkey, long suppkey, long orderkey, BigDecimal quantity, BigDecimal revenue) {}

  record SupplyKey(long partkey, long suppkey) {}

  record Source(SupplyKey key, long nationkey, BigDecimal cost) {}

  record Margin(long orderkey, long nationkey, BigDecimal amount) {}

  record NationYear(long nationkey, int year) {}

  record Profit(long nationkey, int year, BigDecimal amount) {}

  private static Rows<Profit> q9(Inputs in) {
    var green = in.parts.filter(it -> it.name.contains("green")).groupBy(Long.class, Part::partkey);
    var sources =
        in.supplies
            .groupBy(Long.class, Supply::suppkey)
            .join(
                "q9 suppliers",
                in.suppliers.groupBy(Long.class, Supplier::suppkey),
                Source.class,
                (it, by) ->
                    new Source(new SupplyKey(it.partkey, it.suppkey), by.nationkey, it.cost))
            .groupBy(SupplyKey.class, Source::key);
    return in.lines
        .map(
            Sale.class,
            it -> new Sale(it.partkey, it.suppkey, it.orderkey, it.quantity, it.revenue()))
        .groupBy(Long.class, Sale::partkey)
        .semiJoin("q9 parts", green)
        .groupBy(SupplyKey.class, it -> new SupplyKey(it.partkey, it.suppkey))
        .join(
            "q9 supplies",
            sources,
            Margin.class,
            (it, from) ->
                new Margin(
                    it.orderkey,
                    from.nationkey,
                    it.revenue.subtract(from.cost.multiply(it.quantity))))
        .groupBy(Long.class, Margin::orderkey)
        .join(
            "q9 orders",
            in.orders.groupBy(Long.class, Order::orderkey),
            Profit.class,
            (it, order) -> new Profit(it.nationkey, order.orderdate.getYear(), it.amount))
        .groupBy(NationYear.class, it -> new NationYear(it.nationkey, it.year))
        .aggregate("q9 profit", Profit.class, decimalSum(Profit::amount));
  }

  record Large(
      long custkey, long orderkey, LocalDate orderdate, BigDecimal total, BigDecimal quantity) {}

  record Volume(
      @Descending BigDecimal total,
      LocalDate orderdate,
      long orderkey,
      String name,
      BigDecimal quantity) {}

  private static Rows<Volume> q18(Inputs in) {
    BigDecimal many = new BigDecimal(300);
    var large =
        in.lines
            .groupBy(Long.class, Line::orderkey)
            .reduce("q18 quantity", decimalSum(Line::quantity))
            .filter((order, quantity) -> quantity.compareTo(many) > 0);
    return in.orders
        .groupBy(Long.class, Order::orderkey)
        .join(
            "q18 orders",
            large,
            Large.class,
            (it, sum) -> new Large(it.custkey, it.orderkey, it.orderdate, it.total, sum))
        .groupBy(Long.class, Large::custkey)
        .join(
            "q18 customers",
            in.customers.groupBy(Long.class, Customer::custkey),
            Volume.class,
            (it, by) -> new Volume(it.total, it.orderdate, it.orderkey, by.name, it.quantity))
        .groupAll()
        .top("q18 top", 100, Volume.class, it -> it);
  }
}
