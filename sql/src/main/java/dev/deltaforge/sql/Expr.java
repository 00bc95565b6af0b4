package dev.deltaforge.sql;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A value that is computed for each row. Any value may be null. */
sealed interface Expr {
  Expr TRUE = new Literal(Type.BOOLEAN, "true");
  Expr FALSE = new Literal(Type.BOOLEAN, "false");

  Type type();

  /** A column is known by its identity, so that it stays the same when steps are moved. */
  final class Column implements Expr {
    private final Type type;

    /** See {@link #gate}. */
    final boolean isGate;

    Column(Type type) {
      this(type, false);
    }

    private Column(Type type, boolean isGate) {
      this.type = type;
      this.isGate = isGate;
    }

    /** Returns the column by which a {@link Gate} is known. */
    static Column gate() {
      return new Column(Type.BOOLEAN, true);
    }

    @Override
    public Type type() {
      return type;
    }
  }

  /** A constant as Java, or null. */
  record Literal(Type type, String java) implements Expr {}

  /** A function that is null exactly if an operand is: Java, with $0 for the first operand. */
  record Call(Type type, String template, List<Expr> operands) implements Expr {}

  /** A function that has its own rule for nulls, or does not compute all its operands. */
  record Special(Type type, Form form, List<Expr> operands) implements Expr {}

  /** CASE has a condition and two values. SAME is IS NOT DISTINCT FROM. */
  enum Form {
    AND,
    OR,
    CASE,
    COALESCE,

    IS_NULL,
    SAME
  }

  default List<Expr> operands() {
    return List.of();
  }

  default Set<Column> columns() {
    return this instanceof Column column ? Set.of(column) : columnsOf(operands());
  }

  /** Returns it with other values for some columns. */
  default Expr with(Map<Column, ? extends Expr> values) {
    if (this instanceof Call call) {
      return new Call(type(), call.template, with(operands(), values));
    } else if (this instanceof Special special) {
      return new Special(type(), special.form, with(operands(), values));
    }
    return this instanceof Column column && values.containsKey(column) ? values.get(column) : this;
  }

  static List<Expr> with(List<? extends Expr> all, Map<Column, ? extends Expr> values) {
    return all.stream().map(it -> it.with(values)).toList();
  }

  /** Returns them in the order of their first use, since the generated code must never vary. */
  static Set<Column> columnsOf(Collection<? extends Expr> all) {
    Set<Column> columns = new LinkedHashSet<>();
    all.forEach(it -> columns.addAll(it.columns()));
    return columns;
  }

  /** Returns the operands of nested ANDs or ORs, or else just this. */
  default List<Expr> terms(Form form) {
    return this instanceof Special special && special.form == form
        ? operands().stream().flatMap(it -> it.terms(form).stream()).toList()
        : List.of(this);
  }
}
