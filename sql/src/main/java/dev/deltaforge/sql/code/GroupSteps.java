package dev.deltaforge.sql.code;

import dev.deltaforge.sql.plan.Expr;
import dev.deltaforge.sql.plan.Expr.Column;
import dev.deltaforge.sql.plan.Exprs;
import dev.deltaforge.sql.plan.Plan.Aggregate;
import dev.deltaforge.sql.plan.Plan.Fold;
import dev.deltaforge.sql.plan.Plan.Measure;
import dev.deltaforge.sql.plan.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Writes an aggregate. All its counts and sums share one invertible reducer, and so do those of
 * each DISTINCT value. A MIN or MAX has an ordered one. A zip puts the results together.
 */
final class GroupSteps {
  private final Aggregate step;
  private final Data input;
  private final Source source;
  private final List<Code> keyValues;
  private final RowType key;

  /** The variables of the reducers' results. That of v1 is called rv1 where a row is made. */
  private final List<String> reducers = new ArrayList<>();

  private final Map<Column, Code> results = new HashMap<>();
  private boolean coversAllGroups;

  GroupSteps(Aggregate step, Data input) {
    this.step = step;
    this.input = input;
    source = input.source();
    keyValues = input.row().values(step.keys().values());
    key = Data.recordOf(source, keyValues);
  }

  Data write(List<Column> wanted) {
    step.keys().keySet().forEach(it -> results.put(it, key.read("k", results.size())));
    Map<Column, Measure> plain = new LinkedHashMap<>();
    Map<Expr, Map<Column, Measure>> distinct = new LinkedHashMap<>();
    for (Column column : wanted) {
      Measure measure = step.measures().get(column);
      if (measure == null) {
        continue;
      } else if (measure.fold() == Fold.ANY_ROW) {
        results.put(column, input.row().value(Expr.TRUE));
      } else if (measure.fold() == Fold.MIN || measure.fold() == Fold.MAX) {
        extreme(column, measure);
      } else if (measure.distinct()) {
        distinct.computeIfAbsent(measure.value(), it -> new LinkedHashMap<>()).put(column, measure);
      } else {
        plain.put(column, measure);
      }
    }
    distinct.forEach(this::totalsOfDistinct);
    if (!plain.isEmpty()) {
      totals(input, keyValues, plain);
    } else if (!coversAllGroups) {
      reduce(input.groupBy(key, keyValues), "groups", "Reducers.presence()");
    }
    List<Code> values = wanted.stream().map(results::get).toList();
    RowType type = Data.recordOf(source, values);
    if (reducers.size() == 1) {
      String only = reducers.get(0);
      return new Data(
          source,
          source.let("%s.map(%s.class, (k, r%1$s) -> %s)", only, type.name(), type.make(values)),
          type,
          wanted);
    }
    String rows =
        source.let(
            "Keyed.zip(%s, List.<Keyed<%s, ?>>of(%s), %s.class, (k, z) -> { %s return %s; })",
            source.step("zip"),
            key.name(),
            String.join(", ", reducers),
            type.name(),
            String.join(
                " ", reducers.stream().map("var r%1$s = z.get(%1$s, null);"::formatted).toList()),
            type.make(values));
    return new Data(source, rows, type, wanted);
  }

  /** Returns the name of the result. */
  private String reduce(String groups, String kind, String reducer) {
    reducers.add(source.let("%s.reduce(%s, %s)", groups, source.step(kind), reducer));
    return "r" + reducers.get(reducers.size() - 1);
  }

  private void extreme(Column column, Measure measure) {
    Code value = input.row().value(measure.value());
    Data rows = input.filter(value.nullable() ? List.of(isPresent(measure.value())) : List.of());
    String kind = measure.fold() == Fold.MIN ? "min" : "max";
    String result =
        reduce(
            rows.groupBy(key, keyValues),
            kind,
            "Reducers.%s(%s.class, (%s r) -> %s)"
                .formatted(kind, value.type().java(), rows.type().name(), value.java()));
    results.put(column, new Code(result, value.type(), value.nullable()));
    coversAllGroups |= !value.nullable();
  }

  private void totalsOfDistinct(Expr value, Map<Column, Measure> measures) {
    Map<Column, Expr> pairs = new LinkedHashMap<>(step.keys());
    var each = new Column(value.type());
    pairs.put(each, value);
    Data rows =
        new GroupSteps(new Aggregate(step.input(), pairs, Map.of()), input)
            .write(List.copyOf(pairs.keySet()));
    measures.replaceAll((column, it) -> new Measure(it.fold(), each, false));
    totals(rows, rows.row().values(step.keys().keySet()), measures);
  }

  private void totals(Data rows, List<Code> groupKey, Map<Column, Measure> measures) {
    // Each term is keyed by what it counts or sums. All that are never null share one count.
    Map<List<Object>, Code> terms = new LinkedHashMap<>();
    for (Measure measure : measures.values()) {
      Expr value = measure.value();
      Code code = rows.row().value(value);
      if (measure.fold() == Fold.COUNT || code.nullable()) {
        String count = code.nullable() ? code.java() + " == null ? 0L : 1L" : "1L";
        terms.putIfAbsent(countOf(rows, value), Code.of(count, Type.BIGINT));
      }
      if (measure.fold() == Fold.SUM) {
        String sum = code.nullable() ? "Objects.requireNonNullElse(%s, BigDecimal.ZERO)" : "%s";
        terms.put(List.of(Fold.SUM, value), Code.of(sum.formatted(code.java()), Type.DECIMAL));
      }
    }
    List<Code> values = List.copyOf(terms.values());
    RowType sums = Data.recordOf(source, values);
    String result =
        reduce(
            rows.groupBy(key, groupKey),
            "totals",
            "Reducers.invertible(%s.class, (%s r) -> %s, %s, (a, b) -> %s, a -> %s)"
                .formatted(
                    sums.name(),
                    rows.type().name(),
                    sums.make(values),
                    forEach(sums, "0L", "BigDecimal.ZERO"),
                    forEach(sums, "a.$0 + b.$0", "a.$0.add(b.$0)"),
                    forEach(sums, "-a.$0", "a.$0.negate()")));
    List<List<Object>> order = List.copyOf(terms.keySet());
    measures.forEach(
        (column, measure) -> {
          int count = order.indexOf(countOf(rows, measure.value()));
          int own =
              measure.fold() == Fold.COUNT
                  ? count
                  : order.indexOf(List.of(Fold.SUM, measure.value()));
          Code total = sums.read(result, own);
          if (measure.fold() == Fold.SUM && rows.row().value(measure.value()).nullable()) {
            String java =
                "(%s == 0 ? null : %s)".formatted(sums.read(result, count).java(), total.java());
            total = new Code(java, Type.DECIMAL, true);
          }
          results.put(column, total);
        });
    coversAllGroups = true;
  }

  private static List<Object> countOf(Data rows, Expr value) {
    return List.of(Fold.COUNT, rows.row().value(value).nullable() ? value : Expr.TRUE);
  }

  private static String forEach(RowType sums, String ofCount, String ofSum) {
    return sums.make(
        IntStream.range(0, sums.slots().size())
            .mapToObj(
                i -> {
                  Type type = sums.slots().get(i).type();
                  return Code.of(
                      (type == Type.BIGINT ? ofCount : ofSum).replace("$0", "f" + i + "()"), type);
                })
            .toList());
  }

  private static Expr isPresent(Expr value) {
    return Exprs.not(Exprs.isNull(value));
  }
}
