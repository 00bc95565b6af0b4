package dev.deltaforge.examples.orders;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.codec.Named;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/**
 * Revenue by customer and by country. An order counts once its customer is known, and a customer
 * who moves takes all their revenue along.
 */
public final class Orders implements Job {
  record Customer(String id, String name, String country) {}

  record Order(String id, String customer, BigDecimal amount) {}

  record Total(String customer, BigDecimal revenue) {}

  record Account(String customer, String name, String country, BigDecimal revenue) {}

  record Buyer(@Descending BigDecimal revenue, String customer, String name) {}

  record Country(String country, BigDecimal revenue, @Named("top_buyers") List<Buyer> topBuyers) {}

  @Override
  public void define(Pipeline pipeline) {
    Rows<Customer> customers = pipeline.input(Input.of("customers", Customer.class, "id"));
    Rows<Order> orders =
        pipeline.input(Input.of("orders", Order.class, "id").checkingRecords(Orders::checkAmount));

    Rows<Account> accounts =
        orders
            .groupBy(String.class, Order::customer)
            .reduce("customer revenue", Reducers.decimalSum(Order::amount))
            .map(Total.class, Total::new)
            .groupBy(String.class, Total::customer)
            .join(
                "accounts",
                customers.groupBy(String.class, Customer::id),
                Account.class,
                (total, who) -> new Account(who.id(), who.name(), who.country(), total.revenue()));
    pipeline.output("accounts", accounts, "customer");

    var byCountry = accounts.groupBy(String.class, Account::country);
    var revenue = byCountry.reduce("country revenue", Reducers.decimalSum(Account::revenue));
    var buyers =
        byCountry.reduce(
            "top buyers",
            Reducers.top(3, Buyer.class, it -> new Buyer(it.revenue(), it.customer(), it.name())));
    Rows<Country> countries =
        Keyed.zip(
            "countries",
            List.of(revenue, buyers),
            Country.class,
            (country, row) ->
                new Country(
                    country, row.get(revenue, BigDecimal.ZERO), row.get(buyers, List.of())));
    pipeline.output("countries", countries, "country");
  }

  private static Optional<String> checkAmount(Order order) {
    BigDecimal amount = order.amount().stripTrailingZeros();
    return amount.scale() <= 2 && (long) amount.precision() - amount.scale() <= 15
        ? Optional.empty()
        : Optional.of("the amount must be whole cents, with at most 15 digits before the point");
  }
}
