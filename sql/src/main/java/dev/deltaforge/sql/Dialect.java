package dev.deltaforge.sql;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystemImpl;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCallBinding;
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
import org.apache.calcite.sql.type.InferTypes;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeTransforms;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.util.SqlOperatorTables;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.implicit.TypeCoercionImpl;
import org.apache.calcite.sql2rel.SqlRexContext;
import org.apache.calcite.sql2rel.SqlRexConvertlet;
import org.apache.calcite.sql2rel.StandardConvertletTable;

/**
 * Where our SQL differs from Calcite's. Calcite finds the types, but must compute and rewrite
 * nothing, so that each function has its meaning in one place.
 */
final class Dialect {
  /** The scale of a Java job's decimals, which is not known. */
  static final int ANY_SCALE = 100;

  /** Tells a cast that the user wrote from one that Calcite added. */
  static final SqlOperator WRITTEN_CAST =
      SqlBasicFunction.create("WRITTEN_CAST", ReturnTypes.ARG0, OperandTypes.ANY);

  /** Seconds since 1970, with their fraction. */
  static final SqlOperator EPOCH =
      SqlBasicFunction.create(
          "EPOCH",
          ReturnTypes.cascade(
              it ->
                  it.getTypeFactory().createSqlType(SqlTypeName.DECIMAL, 2 * ANY_SCALE, ANY_SCALE),
              SqlTypeTransforms.TO_NULLABLE),
          OperandTypes.DATETIME);

  /** A division that does not truncate. {@link Width} says which those are. */
  static final SqlOperator QUOTIENT =
      SqlBasicFunction.create("QUOTIENT", ReturnTypes.DOUBLE_NULLABLE, OperandTypes.NUMERIC_NUMERIC)
          .withOperandTypeInference(InferTypes.FIRST_KNOWN);

  /** The remainder of what is a NUMERIC in PostgreSQL, and may be a DOUBLE here. */
  static final SqlOperator REMAINDER =
      SqlBasicFunction.create(
              "REMAINDER",
              call ->
                  (call.collectOperandTypes().stream().anyMatch(SqlTypeUtil::isApproximateNumeric)
                          ? ReturnTypes.DOUBLE_NULLABLE
                          : ReturnTypes.NULLABLE_MOD)
                      .inferReturnType(call),
              OperandTypes.NUMERIC_NUMERIC)
          .withOperandTypeInference(InferTypes.FIRST_KNOWN);

  /** Rounds the halves of a mean or quotient away from zero, before a cast to an integer. */
  static final SqlOperator NEAREST =
      SqlBasicFunction.create("NEAREST", ReturnTypes.ARG0, OperandTypes.ANY);

  static final SqlOperatorTable OPERATORS =
      SqlOperatorTables.chain(
          SqlOperatorTables.of(
              EPOCH,
              QUOTIENT,
              REMAINDER,
              NEAREST,
              SqlBasicFunction.create(
                  "DATE_TRUNC",
                  ReturnTypes.ARG1_NULLABLE,
                  OperandTypes.family(SqlTypeFamily.CHARACTER, SqlTypeFamily.DATETIME)),
              SqlBasicFunction.create(
                  "REGEXP_EXTRACT",
                  ReturnTypes.VARCHAR_NULLABLE,
                  OperandTypes.STRING_STRING.or(OperandTypes.STRING_STRING_INTEGER)),
              SqlBasicFunction.create(
                  "ROUND",
                  ReturnTypes.cascade(Dialect::rounded, SqlTypeTransforms.TO_NULLABLE),
                  OperandTypes.NUMERIC.or(OperandTypes.NUMERIC_INTEGER)),
              SqlLibraryOperators.BOOL_AND,
              SqlLibraryOperators.BOOL_OR,
              SqlLibraryOperators.CONCAT_FUNCTION_WITH_NULL,
              extreme("GREATEST"),
              SqlLibraryOperators.ILIKE,
              extreme("LEAST"),
              SqlLibraryOperators.LENGTH,
              SqlLibraryOperators.LTRIM,
              SqlLibraryOperators.NOT_ILIKE,
              SqlLibraryOperators.REGEXP_LIKE,
              SqlLibraryOperators.RTRIM,
              SqlLibraryOperators.SPLIT_PART,
              SqlLibraryOperators.SUBSTR_POSTGRESQL),
          SqlStdOperatorTable.instance());

  /** Calcite would write these in terms of others. */
  private static final String KEPT = "-|AVG|GREATEST|LEAST|IS.* FROM|SQRT|SUBSTR|TIMESTAMPDIFF";

  private Dialect() {}

  /** Returns a builder that casts no literal itself, but NULL. */
  static RexBuilder newBuilder() {
    return new RexBuilder(new Types()) {
      @Override
      public RexNode makeCast(
          SqlParserPos at,
          RelDataType type,
          RexNode value,
          boolean nulls,
          boolean safe,
          RexLiteral form) {
        return RexLiteral.isNullLiteral(value) && !safe
            ? super.makeCast(at, type, value, nulls, safe, form)
            : makeAbstractCast(at, type, value, safe);
      }
    };
  }

  static SqlRexConvertlet converterOf(SqlCall call) {
    if (call.getKind() == SqlKind.CAST
        && call.operand(1) instanceof SqlDataTypeSpec type
        && type.getParserPosition().getLineNum() > 0) {
      return (context, cast) -> plain(context, cast, WRITTEN_CAST, 1);
    } else if (call.getOperator().getName().matches(KEPT)) {
      return (context, kept) -> plain(context, kept, kept.getOperator(), kept.operandCount());
    }
    return StandardConvertletTable.INSTANCE.get(call);
  }

  /** A quoted constant takes the type of the other values, and nulls are left out. */
  private static SqlOperator extreme(String name) {
    SqlReturnTypeInference common =
        call -> {
          List<RelDataType> all = call.collectOperandTypes();
          List<RelDataType> typed =
              IntStream.range(0, all.size())
                  .filter(
                      i ->
                          !(SqlTypeUtil.isCharacter(all.get(i)) && call.isOperandLiteral(i, false)))
                  .mapToObj(all::get)
                  .toList();
          RelDataType type = call.getTypeFactory().leastRestrictive(typed.isEmpty() ? all : typed);
          if (type == null && typed.stream().allMatch(SqlTypeUtil::isDatetime)) {
            type = call.getTypeFactory().createSqlType(SqlTypeName.TIMESTAMP, 9);
          } else if (type == null) {
            throw Refusal.ofFunction(name, " of " + all.stream().map(Type::of).toList());
          }
          return call.getTypeFactory()
              .createTypeWithNullability(type, all.stream().allMatch(RelDataType::isNullable));
        };
    return SqlBasicFunction.create(name, common, OperandTypes.VARIADIC);
  }

  /** A decimal that is rounded to a fixed number of places is also shown with that many. */
  private static RelDataType rounded(SqlOperatorBinding call) {
    RelDataType type = call.getOperandType(0);
    boolean hasPlaces = call.getOperandCount() > 1;
    if (type.getSqlTypeName() != SqlTypeName.DECIMAL
        || (hasPlaces && !call.isOperandLiteral(1, false))) {
      return type;
    }
    int places = hasPlaces ? call.getOperandLiteralValue(1, Integer.class) : 0;
    int scale = Math.max(0, Math.min(places, type.getScale()));
    return call.getTypeFactory().createSqlType(SqlTypeName.DECIMAL, type.getPrecision(), scale);
  }

  private static RexNode plain(SqlRexContext context, SqlCall call, SqlOperator as, int operands) {
    RexBuilder builder = context.getRexBuilder();
    List<RexNode> converted = new ArrayList<>();
    for (SqlNode operand : call.getOperandList().subList(0, operands)) {
      converted.add(
          operand instanceof SqlIntervalQualifier unit
              ? builder.makeLiteral(unit.toString().replace("`", ""))
              : context.convertExpression(operand));
    }
    RelDataType known = context.getValidator().getValidatedNodeTypeIfKnown(call);
    RelDataType type = known == null ? builder.deriveReturnType(as, converted) : known;
    if (as.equals(WRITTEN_CAST)) {
      // Calcite tells windows apart by their text, which lacks a function's type.
      converted.add(builder.makeLiteral(type.toString()));
    }
    return builder.makeCall(call.getParserPosition(), type, as, converted);
  }

  /** A text beside a number or time takes that type, and never the other way round. */
  static final class Coercion extends TypeCoercionImpl {
    Coercion(RelDataTypeFactory types, SqlValidator validator) {
      super(types, validator);
    }

    @Override
    public RelDataType getWiderTypeForTwo(RelDataType a, RelDataType b, boolean allowsText) {
      if (a == null
          || b == null
          || SqlTypeUtil.isCharacter(a) == SqlTypeUtil.isCharacter(b)
          || SqlTypeUtil.isNull(a)
          || SqlTypeUtil.isNull(b)) {
        return super.getWiderTypeForTwo(a, b, false);
      }
      return factory.createTypeWithNullability(
          SqlTypeUtil.isCharacter(a) ? b : a, a.isNullable() || b.isNullable());
    }

    /** Calcite would take 2 for TRUE. */
    @Override
    protected boolean booleanEquality(SqlCallBinding call, RelDataType a, RelDataType b) {
      return false;
    }
  }

  /** All integers have 64 bits, all floating-point numbers too, and no text has a length. */
  private static final class Types extends SqlTypeFactoryImpl {
    Types() {
      super(new Limits());
    }

    @Override
    public RelDataType createSqlType(SqlTypeName name) {
      Type own = Type.named(name.name());
      return super.createSqlType(own == null ? name : own.sql());
    }

    @Override
    public RelDataType createSqlType(SqlTypeName name, int precision) {
      Type own = Type.named(name.name());
      if (own == null || own == Type.DECIMAL) {
        return super.createSqlType(name, precision);
      } else if (own.sql().allowsPrec()) {
        return super.createSqlType(
            own.sql(), own == Type.TIMESTAMP ? 9 : RelDataType.PRECISION_NOT_SPECIFIED);
      }
      return super.createSqlType(own.sql());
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
      int usual = type == SqlTypeName.TIMESTAMP ? 9 : super.getMaxPrecision(type);
      return type == SqlTypeName.DECIMAL ? MOST_DIGITS : usual;
    }

    @Override
    public int getMaxScale(SqlTypeName type) {
      return type == SqlTypeName.DECIMAL ? MOST_DIGITS / 2 : super.getMaxScale(type);
    }

    @Override
    public RelDataType deriveAvgAggType(RelDataTypeFactory types, RelDataType value) {
      return types.createTypeWithNullability(
          types.createSqlType(SqlTypeName.DOUBLE), value.isNullable());
    }

    @Override
    public RelDataType deriveDecimalDivideType(
        RelDataTypeFactory types, RelDataType a, RelDataType b) {
      boolean isDecimal = super.deriveDecimalDivideType(types, a, b) != null;
      return isDecimal ? types.createSqlType(SqlTypeName.DOUBLE) : null;
    }
  }
}
