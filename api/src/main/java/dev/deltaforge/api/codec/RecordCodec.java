package dev.deltaforge.api.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.UndeclaredThrowableException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The codec of a record type. All its fields are composed into one method handle each way, which
 * the JIT compiles as it would hand-written code.
 */
record RecordCodec<T>(Class<T> type, Shape.Struct shape, MethodHandle writer, MethodHandle reader)
    implements Codec<T> {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  /** How the names end of the methods that write and read these types. */
  private static final Map<Class<?>, String> DIRECT =
      Map.of(
          long.class,
          "Long",
          String.class,
          "String",
          BigDecimal.class,
          "Decimal",
          LocalDate.class,
          "Date");

  static <T> RecordCodec<T> of(Class<T> type, Set<Class<?>> enclosing) {
    RecordComponent[] components = type.getRecordComponents();
    List<Shape.Field> fields = new ArrayList<>();
    try {
      MethodHandle writer = MethodHandles.empty(methodType(void.class, RowWriter.class, type));
      MethodHandle[] readers = new MethodHandle[components.length];
      for (int i = 0; i < components.length; i++) {
        Codec<?> codec = codecOf(components[i], enclosing);
        Named name = components[i].getAnnotation(Named.class);
        fields.add(
            new Shape.Field(name == null ? components[i].getName() : name.value(), codec.shape()));
        writer = MethodHandles.foldArguments(writerOf(components[i], codec), writer);
        readers[i] = readerOf(components[i].getType(), codec);
      }
      return new RecordCodec<>(
          type,
          new Shape.Struct(List.copyOf(fields)),
          writer.asType(methodType(void.class, RowWriter.class, Object.class)),
          construct(type, readers));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot reach the fields of " + type.getName() + ".", e);
    }
  }

  @Override
  public void write(RowWriter out, T value) {
    int start = out.length();
    write(writer, type, out, value);
    if (out.listener != null) {
      out.listener.wrote(value, out, start);
    }
  }

  static <T> void write(MethodHandle writer, Class<T> type, RowWriter out, T value) {
    try {
      writer.invokeExact(out, (Object) value);
    } catch (NullPointerException e) {
      throw Unsavable.nullIn(type, value, e);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new UndeclaredThrowableException(e);
    }
  }

  @Override
  @SuppressWarnings("unchecked") // The handle ends in T's constructor.
  public T read(RowReader in) {
    try {
      return (T) (Object) reader.invokeExact(in);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new UndeclaredThrowableException(e);
    }
  }

  static Codec<?> codecOf(RecordComponent component, Set<Class<?>> enclosing) {
    try {
      Codec<?> codec = Codecs.derive(component.getGenericType(), enclosing);
      return component.isAnnotationPresent(Descending.class) ? codec.descending() : codec;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "In %s.%s: %s"
              .formatted(
                  component.getDeclaringRecord().getSimpleName(),
                  component.getName(),
                  e.getMessage()),
          e);
    }
  }

  /** Returns {@code (RowWriter, record) -> void} for one field. */
  static MethodHandle writerOf(RecordComponent component, Codec<?> codec)
      throws ReflectiveOperationException {
    Class<?> type = component.getType();
    MethodHandle write =
        isDirect(type, codec)
            ? LOOKUP.findVirtual(
                RowWriter.class, "write" + DIRECT.get(type), methodType(void.class, type))
            : LOOKUP
                .findVirtual(
                    Codec.class, "write", methodType(void.class, RowWriter.class, Object.class))
                .bindTo(codec)
                .asType(methodType(void.class, RowWriter.class, type));
    return MethodHandles.filterArguments(write, 1, accessorOf(component));
  }

  static MethodHandle accessorOf(RecordComponent component) throws IllegalAccessException {
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    return LOOKUP.unreflect(accessor);
  }

  /** Returns {@code RowReader -> field}. */
  private static MethodHandle readerOf(Class<?> type, Codec<?> codec)
      throws ReflectiveOperationException {
    return isDirect(type, codec)
        ? LOOKUP.findVirtual(RowReader.class, "read" + DIRECT.get(type), methodType(type))
        : LOOKUP
            .findVirtual(Codec.class, "read", methodType(Object.class, RowReader.class))
            .bindTo(codec)
            .asType(methodType(type, RowReader.class));
  }

  /** Returns {@code RowReader -> record}. Argument filters are applied from left to right. */
  private static MethodHandle construct(Class<?> type, MethodHandle[] readers)
      throws ReflectiveOperationException {
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(readers).map(read -> read.type().returnType()).toArray(Class[]::new));
    constructor.setAccessible(true);
    MethodHandle fromReaders =
        MethodHandles.filterArguments(LOOKUP.unreflectConstructor(constructor), 0, readers);
    return MethodHandles.permuteArguments(
            fromReaders, methodType(type, RowReader.class), new int[readers.length])
        .asType(methodType(Object.class, RowReader.class));
  }

  /** Returns whether the field skips its codec, and so its box, for the row's own method. */
  private static boolean isDirect(Class<?> type, Codec<?> codec) {
    return codec.shape() instanceof Shape.Scalar && DIRECT.containsKey(type);
  }
}
