package dev.deltaforge.sql;

import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlValidatorImpl;

/** Refuses a name that Calcite would take for an alias, and PostgreSQL for a table's column. */
final class Validator extends SqlValidatorImpl {
  Validator(CalciteCatalogReader tables) {
    super(
        Dialect.OPERATORS,
        tables,
        tables.getTypeFactory(),
        Config.DEFAULT.withIdentifierExpansion(true).withConformance(SqlConformanceEnum.LENIENT));
  }

  /** This comes before the ORDER BY is resolved too. A bare name there means the alias to all. */
  @Override
  protected void validateQualifyClause(SqlSelect select) {
    var check =
        new SqlBasicVisitor<Void>() {
          @Override
          public Void visit(SqlIdentifier name) {
            if (name.isSimple()
                && select.getSelectList().stream().anyMatch(it -> renames(it, name.getSimple()))
                && getWhereScope(select).resolveColumn(name.getSimple(), name) != null) {
              int line = name.getParserPosition().getLineNum();
              throw Refusal.at(
                  line, name + " is both a column and an alias here. Rename the alias");
            }
            return null;
          }
        };
    if (select.getQualify() != null) {
      select.getQualify().accept(check);
    }
    if (select.hasOrderBy()) {
      select.getOrderList().stream().filter(it -> !isBare(it)).forEach(it -> it.accept(check));
    }
    super.validateQualifyClause(select);
  }

  private static boolean renames(SqlNode item, String name) {
    return item.getKind() == SqlKind.AS
        && ((SqlCall) item).operand(1).toString().equalsIgnoreCase(name)
        && !(SqlUtil.stripAs(item) instanceof SqlIdentifier column
            && column.names.reverse().get(0).equalsIgnoreCase(name));
  }

  private static boolean isBare(SqlNode item) {
    return item.getKind().name().matches("DESCENDING|NULLS_.*")
        ? isBare(((SqlCall) item).operand(0))
        : item instanceof SqlIdentifier;
  }
}
