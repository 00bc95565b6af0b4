package dev.deltaforge.formats.json;

/**
 * A value does not fit its field. That is not yet a bad line: the field may be repeated, or the
 * line may turn out to be a delete.
 */
final class TypeMismatchException extends BadLineException {
  private static final long serialVersionUID = 1;

  private final String field;
  private final String template;

  TypeMismatchException(String complaint) {
    this("", "has a field \"%s\" that " + complaint);
  }

  private TypeMismatchException(String field, String template) {
    super(template.replace("%s", field));
    this.field = field;
    this.template = template;
  }

  static TypeMismatchException missing(String name) {
    return new TypeMismatchException(name, "has no \"%s\" field");
  }

  static TypeMismatchException missingOrder(String name) {
    return new TypeMismatchException(
        name,
        "has no \"%s\" field, which orders the input. Give it a value, or null to have it replace even a newer record");
  }

  /** Returns the same mismatch, as seen from the object that holds it under {@code name}. */
  TypeMismatchException within(String name) {
    return new TypeMismatchException(field.isEmpty() ? name : name + "." + field, template);
  }
}
