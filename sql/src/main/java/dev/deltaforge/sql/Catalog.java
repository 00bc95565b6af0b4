package dev.deltaforge.sql;

import dev.deltaforge.sql.Binder.Output;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.config.CalciteConnectionProperty;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.apache.calcite.sql2rel.SqlToRelConverter;

/** The tables and views so far, against which Calcite checks a query. Names ignore case. */
final class Catalog {
  private static final SqlValidator.Config VALIDATOR =
      SqlValidator.Config.DEFAULT
          .withIdentifierExpansion(true)
          .withConformance(SqlConformanceEnum.LENIENT)
          .withTypeCoercionFactory(Dialect.Coercion::new);

  private static final SqlToRelConverter.Config CONVERTER =
      SqlToRelConverter.config()
          .withExpand(false)
          .withInSubQueryThreshold(Integer.MAX_VALUE)
          .withRelBuilderConfigTransform(
              it ->
                  it.withSimplify(false)
                      .withSimplifyValues(false)
                      .withBloat(-1)
                      .withAggregateUnique(true)
                      .withPruneInputOfAggregate(false));

  private final RexBuilder builder = Dialect.newBuilder();
  private final CalciteSchema schema = CalciteSchema.createRootSchema(false, false);
  private final Map<String, List<Output>> tables = Binder.byName(Map.of());

  /** Calcite's steps for a query, and its columns. */
  record Query(RelNode rows, List<Output> columns, boolean hasGroupBy) {}

  /** Gives each table's columns their aliases in the steps too, for {@link Planner#outerValue}. */
  private static final class Converter extends SqlToRelConverter {
    Converter(SqlValidator validator, CalciteCatalogReader reader, RelOptCluster cluster) {
      super(null, validator, reader, cluster, Dialect::converterOf, CONVERTER);
    }

    @Override
    protected void convertFrom(Blackboard board, SqlNode from, List<String> aliases) {
      super.convertFrom(board, from, aliases);
      if (aliases != null && !aliases.isEmpty()) {
        RelNode rows = board.root();
        var columns = rexBuilder.identityProjects(rows.getRowType());
        RelNode named = LogicalProject.create(rows, List.of(), columns, aliases, Set.of());
        // A GROUP BY of all columns renames those of the last step.
        board.setRoot(LogicalProject.create(named, List.of(), columns, aliases, Set.of()), true);
      }
    }

    /**
     * Calcite leaves out a projection that changes nothing, and then fails if the HAVING has two
     * correlated subqueries. So it gets one more value, which is dropped again.
     */
    @Override
    protected void convertAgg(
        Blackboard board, SqlSelect select, List<SqlNode> order, List<SqlNode> extra) {
      if (select.getHaving() == null) {
        super.convertAgg(board, select, order, extra);
        return;
      }
      SqlNode spare = SqlLiteral.createBoolean(true, select.getParserPosition());
      super.convertAgg(board, select, order, Relation.concat(extra, List.of(spare)));
      var all = (LogicalProject) board.root();
      int width = all.getProjects().size() - 1;
      board.setRoot(
          LogicalProject.create(
              all.getInput(),
              List.of(),
              all.getProjects().subList(0, width),
              all.getRowType().getFieldNames().subList(0, width),
              all.getVariablesSet()),
          false);
    }
  }

  boolean has(String table) {
    return tables.containsKey(table);
  }

  void add(String table, List<Field> fields) {
    tables.put(
        table,
        fields.stream().map(it -> new Output(it.name(), true, it.width(), it.name())).toList());
    schema.add(
        table,
        new AbstractTable() {
          @Override
          public RelDataType getRowType(RelDataTypeFactory types) {
            RelDataTypeFactory.Builder row = types.builder();
            for (Field field : fields) {
              SqlTypeName name = field.type().sql();
              RelDataType type =
                  field.type() == Type.DECIMAL
                      ? types.createSqlType(name, field.precision(), field.scale())
                      : types.createSqlType(name);
              row.add(field.name(), types.createTypeWithNullability(type, field.nullable()));
            }
            return row.build();
          }
        });
  }

  /** Reads the rest of a statement as a query. */
  Query query(Statement statement) {
    SqlNode written = new QueryParser(statement).query();
    if (!statement.isAtEnd()) {
      throw statement.unexpected("the end of the query");
    }
    Binder.Query query = Binder.bind(written, tables);
    var reader =
        new CalciteCatalogReader(
            schema,
            List.of(),
            builder.getTypeFactory(),
            CalciteConnectionConfig.DEFAULT.set(CalciteConnectionProperty.CASE_SENSITIVE, "false"));
    var validator =
        SqlValidatorUtil.newValidator(
            Dialect.OPERATORS, reader, builder.getTypeFactory(), VALIDATOR);
    try {
      var cluster = RelOptCluster.create(new HepPlanner(HepProgram.builder().build()), builder);
      RelRoot root =
          new Converter(validator, reader, cluster)
              .convertQuery(
                  validator.validate(query.node()), /* needsValidation= */ false, /* top= */ true);
      SqlNode body = written instanceof SqlWith with ? with.body : written;
      boolean hasGroupBy = body instanceof SqlSelect select && select.getGroup() != null;
      return new Query(root.project(), query.columns(), hasGroupBy);
    } catch (CalciteContextException e) {
      throw Refusal.at(e.getPosLine(), e.getCause().getMessage().replaceAll("\\.$|#\\d+", ""));
    }
  }
}
