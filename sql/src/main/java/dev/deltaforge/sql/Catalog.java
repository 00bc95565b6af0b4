package dev.deltaforge.sql;

import java.util.List;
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
import org.apache.calcite.sql2rel.SqlToRelConverter;

/** The tables and views so far, against which Calcite checks a query. Names ignore case. */
final class Catalog {
  private static final SqlParser.Config PARSER =
      SqlParser.config()
          .withParserFactory(SqlBabelParserImpl.FACTORY)
          .withUnquotedCasing(Casing.UNCHANGED)
          .withCaseSensitive(false)
          .withConformance(SqlConformanceEnum.LENIENT);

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

  Catalog() {
    for (Type type : Type.ofColumns()) {
      type.names.forEach(name -> schema.add(name, types -> types.createSqlType(type.sql())));
    }
  }

  boolean has(String table) {
    return schema.getTable(table, /* caseSensitive= */ false) != null;
  }

  void add(String table, List<Field> fields) {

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
  RelRoot query(Statement statement) {
    var reader =
        new CalciteCatalogReader(
            schema,
            List.of(),
            builder.getTypeFactory(),
            CalciteConnectionConfig.DEFAULT.set(CalciteConnectionProperty.CASE_SENSITIVE, "false"));
    var validator = new Validator(reader);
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
      String problem = e.getMessage().replaceFirst("(?s)( at line \\d+|\n).*", "");
      int line = e.getPos() == null ? 0 : e.getPos().getLineNum();
      throw Refusal.at(line, problem + ". If a name is a keyword, put it in double quotes");
    } catch (CalciteContextException e) {
      throw Refusal.at(e.getPosLine(), e.getCause().getMessage().replaceFirst("\\.$", ""));
    }
  }
}
