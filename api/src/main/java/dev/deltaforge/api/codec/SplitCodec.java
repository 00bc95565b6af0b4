package dev.deltaforge.api.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.HashSet;
import java.util.Optional;

/**
 * For the engine, not for jobs: a record's codec, cut after the first field, so that consecutive
 * records which share that field need not encode it again.
 */
public final class SplitCodec<T> {
  private final Class<T> type;
  private final MethodHandle first;
  private final MethodHandle rest;

  private SplitCodec(Class<T> type) throws ReflectiveOperationException {
    this.type = type;
    RecordComponent[] fields = type.getRecordComponents();
    first = RecordCodec.accessorOf(fields[0]).asType(methodType(Object.class, Object.class));
    MethodHandle writer = MethodHandles.empty(methodType(void.class, RowWriter.class, type));
    for (int i = 1; i < fields.length; i++) {
      Codec<?> codec = RecordCodec.codecOf(fields[i], new HashSet<>());
      writer = MethodHandles.foldArguments(RecordCodec.writerOf(fields[i], codec), writer);
    }
    rest = writer.asType(methodType(void.class, RowWriter.class, Object.class));
  }

  /** Returns nothing unless the codec is of a record whose first field is an immutable value. */
  public static <T> Optional<SplitCodec<T>> of(Codec<T> whole) {
    if (!(whole instanceof RecordCodec<T> record)
        || !(record.shape().fields().get(0).shape() instanceof Shape.Scalar scalar)
        || scalar == Shape.Scalar.BYTES) {
      return Optional.empty();
    }
    try {
      return Optional.of(new SplitCodec<>(record.type()));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Its whole codec has reached the same fields.", e);
    }
  }

  /** Returns the record's class. */
  public Class<T> type() {
    return type;
  }

  /** Returns the first field. Equal ones have the same encoding. */
  public Object firstOf(T record) {
    try {
      return (Object) first.invokeExact((Object) record);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new UndeclaredThrowableException(e);
    }
  }

  /** Appends all other fields. */
  public void writeRest(RowWriter out, T record) {
    RecordCodec.write(rest, type, out, record);
  }
}
