package dev.deltaforge.engine.watch;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.TreeSet;
import javax.xml.transform.Transformer;

/** Reads what has been set on one of the JDK's own transformers since it was compiled. */
final class TransformerSettings {
  private TransformerSettings() {}

  /** Returns the names and values of its output properties, and then those of its parameters. */
  static List<Object> of(Transformer transformer) {
    List<Object> settings = new ArrayList<>();
    Properties output = transformer.getOutputProperties();
    for (String name : new TreeSet<>(output.stringPropertyNames())) {
      Collections.addAll(settings, name, output.getProperty(name));
    }
    parametersOf(transformer).forEach((name, value) -> Collections.addAll(settings, name, value));
    return settings;
  }

  /** No public method lists them. Their order is left out, since a hash table may have given it. */
  private static Map<String, Object> parametersOf(Transformer transformer) {
    Map<String, Object> parameters = new TreeMap<>();
    if (field(field(transformer, "_translet"), "paramsStack") instanceof List<?> stack) {
      for (Object parameter : stack) {
        // A transformation leaves the stylesheet's defaults behind.
        if (field(parameter, "_name") instanceof String name
            && Boolean.FALSE.equals(field(parameter, "_isDefault"))) {
          parameters.putIfAbsent(name, field(parameter, "_value"));
        }
      }
    }
    return parameters;
  }

  /** Returns null if there is no such object or field, or if it cannot be read. */
  private static Object field(Object owner, String name) {
    if (owner != null && JdkInternals.areReadable()) {
      for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
        if (!"java.xml".equals(type.getModule().getName())) {
          // A compiled stylesheet's own fields are named after its variables.
          continue;
        }
        for (Field field : type.getDeclaredFields()) {
          if (field.getName().equals(name)) {
            return JdkInternals.valueOf(field, owner);
          }
        }
      }
    }
    return null;
  }
}
