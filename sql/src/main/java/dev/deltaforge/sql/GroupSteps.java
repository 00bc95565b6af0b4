package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Column;
import dev.deltaforge.sql.Plan.Aggregate;
import dev.deltaforge.sql.Plan.Fold;
import dev.deltaforge.sql.Plan.Measure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
    key = source.recordOf(keyValues);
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
      reduce(input.groupBy(key, keyValues), "groups", "presence()");
    }
    List<Code> values = wanted.stream().map(results::get).toList();
    RowType type = source.recordOf(values);
    String only = reducers.get(0);
    String call =
        "%s.map(%s.class, (k, r%1$s) -> %s)".formatted(only, type.name(), type.make(values));
    if (reducers.size() > 1) {
      var reads = reducers.stream().map("var r%1$s = z.get(%1$s, null); "::formatted).toList();
      call =
          "Keyed.zip(%s, List.<Keyed<%s, ?>>of(".formatted(source.step("zip"), key.name())
              + "%s), %s.class, (k, z) -> { ".formatted(String.join(", ", reducers), type.name())
              + "%sreturn %s; })".formatted(String.join("", reads), type.make(values));
    }
    return new Data(source, source.let(call), type, wanted);
  }

  /** Returns the name of the result. */
  private String reduce(String groups, String kind, String reducer) {
    reducers.add(source.let("%s.reduce(%s, Reducers.%s)", groups, source.step(kind), reducer));
    return "r" + reducers.get(reducers.size() - 1);
  }

  private void extreme(Column column, Measure measure) {
    Code value = input.row().value(measure.value());
    Expr isPresent = Exprs.not(Exprs.isNull(measure.value()));
    Data rows = input.filter(value.nullable() ? List.of(isPresent) : List.of());
    String kind = measure.fold() == Fold.MIN ? "min" : "max";
    String reducer =
        "%s(%s.class, (%s r) -> %s)"
            .formatted(kind, value.type().java(), rows.type().name(), value);
    String result = reduce(rows.groupBy(key, keyValues), kind, reducer);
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
    RowType sums = source.recordOf(values);
    String reducer =
        "invertible(%s.class, (%s r) -> %s, "
                .formatted(sums.name(), rows.type().name(), sums.make(values))
            + forEach(sums, "0L", "BigDecimal.ZERO")
            + (", (a, b) -> " + forEach(sums, "a.$0 + b.$0", "a.$0.add(b.$0)"))
            + (", a -> " + forEach(sums, "-a.$0", "a.$0.negate()") + ")");
    String result = reduce(rows.groupBy(key, groupKey), "totals", reducer);
    Map<List<Object>, Code> totals = new HashMap<>();
    terms.keySet().forEach(it -> totals.put(it, sums.read(result, totals.size())));
    for (var measure : measures.entrySet()) {
      Expr value = measure.getValue().value();
      Code total = totals.get(countOf(rows, value));
      if (measure.getValue().fold() == Fold.SUM) {
        Code sum = totals.get(List.of(Fold.SUM, value));
        total = rows.row().value(value).nullable() ? sum.unless(total + " == 0") : sum;
      }
      results.put(measure.getKey(), total);
    }
    coversAllGroups = true;
  }

  private static List<Object> countOf(Data rows, Expr value) {
    return List.of(Fold.COUNT, rows.row().value(value).nullable() ? value : Expr.TRUE);
  }

  private static String forEach(RowType sums, String ofCount, String ofSum) {
    List<Code> values = new ArrayList<>();
    for (RowType.Slot slot : sums.slots()) {
      String template = slot.type() == Type.BIGINT ? ofCount : ofSum;
      values.add(Code.of(template.replace("$0", "f" + values.size() + "()"), slot.type()));
    }
    return sums.make(values);
  }
}
