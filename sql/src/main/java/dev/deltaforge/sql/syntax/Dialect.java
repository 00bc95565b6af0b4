package dev.deltaforge.sql.syntax;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystemImpl;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeTransforms;
import org.apache.calcite.sql.util.SqlOperatorTables;
import org.apache.calcite.sql2rel.SqlRexContext;
import org.apache.calcite.sql2rel.SqlRexConvertlet;
import org.apache.calcite.sql2rel.StandardConvertletTable;

/**
 * Where our SQL differs from Calcite's. Calcite finds names and types, but must compute and rewrite
 * nothing, so that each function has its meaning in one place.
 */
public final class Dialect {
  /** The scale of a Java job's decimals, which is not known. */
  public static final int ANY_SCALE = 100;

  /** Tells a cast that the user wrote from one that Calcite added. */
  public static final SqlOperator WRITTEN_CAST =
      SqlBasicFunction.create("WRITTEN_CAST", ReturnTypes.ARG0, OperandTypes.ANY);

  static final Map<String, SqlTypeName> TYPES = new HashMap<>();

  static {
    Map.of(
            SqlTypeName.BOOLEAN, "BOOLEAN BOOL",
            SqlTypeName.BIGINT, "BIGINT INTEGER INT SMALLINT TINYINT",
            SqlTypeName.DECIMAL, "DECIMAL NUMERIC",
            SqlTypeName.DOUBLE, "DOUBLE FLOAT REAL",
            SqlTypeName.VARCHAR, "VARCHAR CHAR CHARACTER TEXT STRING",
            SqlTypeName.DATE, "DATE",
            SqlTypeName.TIMESTAMP, "TIMESTAMP TIMESTAMPTZ")
        .forEach((type, names) -> List.of(names.split(" ", -1)).forEach(it -> TYPES.put(it, type)));
  }

  static final SqlOperatorTable OPERATORS =
      SqlOperatorTables.chain(
          SqlOperatorTables.of(
              SqlBasicFunction.create(
                  "DATE_TRUNC",
                  ReturnTypes.ARG1_NULLABLE,
                  OperandTypes.family(SqlTypeFamily.CHARACTER, SqlTypeFamily.DATETIME)),
              SqlBasicFunction.create(
                  "REGEXP_EXTRACT",
                  ReturnTypes.VARCHAR_NULLABLE,
                  OperandTypes.STRING_STRING.or(OperandTypes.STRING_STRING_INTEGER)),
              SqlBasicFunction.create("NOW", ReturnTypes.TIMESTAMP, OperandTypes.NILADIC),
              SqlBasicFunction.create(
                  "ROUND",
                  ReturnTypes.cascade(Dialect::rounded, SqlTypeTransforms.TO_NULLABLE),
                  OperandTypes.NUMERIC.or(OperandTypes.NUMERIC_INTEGER)),
              SqlLibraryOperators.INFIX_CAST,
              SqlLibraryOperators.RANDOM,
              SqlLibraryOperators.BOOL_AND,
              SqlLibraryOperators.BOOL_OR,
              SqlLibraryOperators.CONCAT_FUNCTION_WITH_NULL,
              SqlLibraryOperators.ENDS_WITH,
              SqlLibraryOperators.GREATEST_PG,
              SqlLibraryOperators.ILIKE,
              SqlLibraryOperators.LEAST_PG,
              SqlLibraryOperators.LEFT,
              SqlLibraryOperators.LENGTH,
              SqlLibraryOperators.LTRIM,
              SqlLibraryOperators.NOT_ILIKE,
              SqlLibraryOperators.REGEXP_LIKE,
              SqlLibraryOperators.RIGHT,
              SqlLibraryOperators.RTRIM,
              SqlLibraryOperators.SPLIT_PART,
              SqlLibraryOperators.STARTS_WITH,
              SqlLibraryOperators.STRPOS,
              SqlLibraryOperators.SUBSTR_POSTGRESQL),
          SqlStdOperatorTable.instance());

  /** Calcite would write these in terms of others. */
  private static final Set<String> KEPT =
      Set.of(
          "-",
          "AVG",
          "GREATEST",
          "IS DISTINCT FROM",
          "IS NOT DISTINCT FROM",
          "LEAST",
          "SQRT",
          "STDDEV",
          "STDDEV_POP",
          "STDDEV_SAMP",
          "SUBSTR",
          "TIMESTAMPDIFF",
          "VAR_POP",
          "VAR_SAMP",
          "VARIANCE");

  private Dialect() {}

  /** Returns with how many places a decimal is written, at least. */
  public static int shownScale(RelDataType type) {
    return type.getScale() >= ANY_SCALE ? 0 : Math.max(0, type.getScale());
  }

  /** Returns a builder that casts no literal itself, but NULL. */
  static RexBuilder newBuilder() {
    return new RexBuilder(new Types()) {
      @Override
      public RexNode makeCast(
          SqlParserPos at,
          RelDataType type,
          RexNode value,
          boolean nullability,
          boolean safe,
          RexLiteral format) {
        return RexLiteral.isNullLiteral(value) && !safe
            ? super.makeCast(at, type, value, nullability, safe, format)
            : makeAbstractCast(at, type, value, safe);
      }
    };
  }

  static SqlRexConvertlet converterOf(SqlCall call) {
    if (call.getKind() == SqlKind.CAST
        && call.operand(1) instanceof SqlDataTypeSpec type
        && type.getParserPosition().getLineNum() > 0) {
      checkCast(call, type);
      return (context, cast) ->
          plain(context, cast, WRITTEN_CAST, List.of(cast.<SqlNode>operand(0)));
    } else if (KEPT.contains(call.getOperator().getName())) {
      return (context, kept) -> plain(context, kept, kept.getOperator(), kept.getOperandList());
    }
    return StandardConvertletTable.INSTANCE.get(call);
  }

  /** A decimal that is rounded to a fixed number of places is also shown with that many. */
  private static RelDataType rounded(SqlOperatorBinding call) {
    RelDataType type = call.getOperandType(0);
    Integer places = 0;
    if (call.getOperandCount() > 1) {
      places =
          call.isOperandLiteral(1, false) ? call.getOperandLiteralValue(1, Integer.class) : null;
    }
    return places == null || type.getSqlTypeName() != SqlTypeName.DECIMAL
        ? type
        : call.getTypeFactory()
            .createSqlType(
                SqlTypeName.DECIMAL,
                type.getPrecision(),
                Math.max(0, Math.min(places, type.getScale())));
  }

  private static void checkCast(SqlCall call, SqlDataTypeSpec type) {
    int line = call.getParserPosition().getLineNum();
    if (call.operandCount() > 2) {
      throw Refusal.of("A CAST with a FORMAT", "FORMAT");
    } else if (type.getTypeNameSpec() instanceof SqlBasicTypeNameSpec basic) {
      boolean isDecimal = TYPES.get(basic.getTypeName().getSimple()) == SqlTypeName.DECIMAL;
      if (isDecimal != basic.getPrecision() >= 0) {
        throw Refusal.at(
            line,
            isDecimal
                ? "Give the DECIMAL its precision and scale"
                : "A cast to a length or precision is not supported. Leave it out");
      }
    }
  }

  private static RexNode plain(
      SqlRexContext context, SqlCall call, SqlOperator operator, List<SqlNode> operands) {
    List<RexNode> converted = new ArrayList<>();
    for (SqlNode operand : operands) {
      converted.add(
          operand instanceof SqlIntervalQualifier unit
              ? context
                  .getRexBuilder()
                  .makeLiteral(
                      unit.timeFrameName == null ? unit.timeUnitRange.name() : unit.timeFrameName)
              : context.convertExpression(operand));
    }
    RelDataType type = context.getValidator().getValidatedNodeTypeIfKnown(call);
    return context
        .getRexBuilder()
        .makeCall(
            call.getParserPosition(),
            type == null ? context.getRexBuilder().deriveReturnType(operator, converted) : type,
            operator,
            converted);
  }

  /** All integers have 64 bits, all floating-point numbers too, and no text has a length. */
  private static final class Types extends SqlTypeFactoryImpl {
    Types() {
      super(new Limits());
    }

    @Override
    public RelDataType createSqlType(SqlTypeName name) {
      return super.createSqlType(TYPES.getOrDefault(name.name(), name));
    }

    @Override
    public RelDataType createSqlType(SqlTypeName name, int precision) {
      SqlTypeName own = TYPES.get(name.name());
      if (own == null || own == SqlTypeName.DECIMAL) {
        return super.createSqlType(name, precision);
      }
      return own.allowsPrec()
          ? super.createSqlType(own, typeSystem.getDefaultPrecision(own))
          : super.createSqlType(own);
    }

    @Override
    public Charset getDefaultCharset() {
      return StandardCharsets.UTF_8;
    }
  }

  /** Decimals never lose a digit. Their quotients and all means are doubles. */
  private static final class Limits extends RelDataTypeSystemImpl {
    private static final int MOST_DIGITS = 10_000;

    @Override
    public int getMaxPrecision(SqlTypeName type) {
      return switch (type) {
        case DECIMAL -> MOST_DIGITS;
        case TIMESTAMP -> 9;
        default -> super.getMaxPrecision(type);
      };
    }

    @Override
    public int getDefaultPrecision(SqlTypeName type) {
      return type == SqlTypeName.TIMESTAMP ? 9 : super.getDefaultPrecision(type);
    }

    @Override
    public int getMaxScale(SqlTypeName type) {
      return type == SqlTypeName.DECIMAL ? MOST_DIGITS / 2 : super.getMaxScale(type);
    }

    @Override
    public RelDataType deriveSumType(RelDataTypeFactory types, RelDataType value) {
      return value;
    }

    @Override
    public RelDataType deriveAvgAggType(RelDataTypeFactory types, RelDataType value) {
      return types.createTypeWithNullability(
          types.createSqlType(SqlTypeName.DOUBLE), value.isNullable());
    }

    @Override
    public RelDataType deriveDecimalDivideType(
        RelDataTypeFactory types, RelDataType a, RelDataType b) {
      return super.deriveDecimalDivideType(types, a, b) == null
          ? null
          : types.createSqlType(SqlTypeName.DOUBLE);
    }
  }
}
