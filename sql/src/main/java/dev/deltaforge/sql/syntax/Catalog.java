package dev.deltaforge.sql.syntax;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.config.CalciteConnectionProperty;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlDelegatingConformance;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.apache.calcite.sql2rel.SqlToRelConverter;

/** The tables and views so far, against which Calcite checks a query. Names ignore case. */
public final class Catalog {
  private static final SqlParser.Config PARSER =
      SqlParser.config()
          .withParserFactory(SqlBabelParserImpl.FACTORY)
          .withUnquotedCasing(Casing.UNCHANGED)
          .withCaseSensitive(false)
          .withConformance(SqlConformanceEnum.LENIENT);

  private static final SqlValidator.Config VALIDATOR =
      SqlValidator.Config.DEFAULT
          .withIdentifierExpansion(true)
          .withConformance(
              new SqlDelegatingConformance(SqlConformanceEnum.DEFAULT) {
                @Override
                public boolean isGroupByAlias() {
                  return true;
                }

                @Override
                public boolean isGroupByOrdinal() {
                  return true;
                }

                @Override
                public boolean allowNiladicParentheses() {
                  return true;
                }
              });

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
  private final Set<String> tables = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  public Catalog() {
    Dialect.TYPES.forEach((name, type) -> schema.add(name, types -> types.createSqlType(type)));
  }

  public boolean has(String table) {
    return tables.contains(table);
  }

  public void add(String table, List<Field> fields) {
    tables.add(table);
    schema.add(
        table,
        new AbstractTable() {
          @Override
          public RelDataType getRowType(RelDataTypeFactory types) {
            RelDataTypeFactory.Builder row = types.builder();
            for (Field field : fields) {
              RelDataType type =
                  field.type() == SqlTypeName.DECIMAL
                      ? types.createSqlType(field.type(), field.precision(), field.scale())
                      : types.createSqlType(field.type());
              row.add(field.name(), types.createTypeWithNullability(type, field.nullable()));
            }
            return row.build();
          }
        });
  }

  /** Reads the rest of a statement as a query. */
  public RelRoot query(Statement statement) {
    var reader =
        new CalciteCatalogReader(
            schema,
            List.of(),
            builder.getTypeFactory(),
            CalciteConnectionConfig.DEFAULT.set(CalciteConnectionProperty.CASE_SENSITIVE, "false"));
    SqlValidator validator =
        SqlValidatorUtil.newValidator(
            Dialect.OPERATORS, reader, builder.getTypeFactory(), VALIDATOR);
    try {
      SqlNode query = SqlParser.create(statement.rest(), PARSER).parseQuery();
      if (!query.isA(SqlKind.QUERY)) {
        throw statement.unexpected("a query");
      }
      var cluster = RelOptCluster.create(new HepPlanner(HepProgram.builder().build()), builder);
      return new SqlToRelConverter(
              null, validator, reader, cluster, Dialect::converterOf, CONVERTER)
          .convertQuery(validator.validate(query), /* needsValidation= */ false, /* top= */ true);
    } catch (SqlParseException e) {
      String problem = e.getMessage().lines().findFirst().orElseThrow().replaceFirst("\\.$", "");
      throw Refusal.at(
          e.getPos() == null ? 0 : e.getPos().getLineNum(),
          problem.replaceFirst("at line \\d+, ", "at ")
              + ". If a name is a keyword, put it in double quotes");
    } catch (CalciteContextException e) {
      throw Refusal.at(e.getPosLine(), e.getCause().getMessage().replaceFirst("\\.$", ""));
    }
  }
}
