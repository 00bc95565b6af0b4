package dev.deltaforge.iceberg;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.apache.iceberg.rest.ErrorHandler;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.responses.ErrorResponse;

/** Iceberg's client takes any 404 for a missing table, also that of a gateway without a route. */
final class CatalogAnswers extends ErrorHandler {
  /** The type that the client makes up for an answer without a body. */
  private static final String MADE_UP = "RESTException";

  private final ErrorHandler usual;

  private CatalogAnswers(ErrorHandler usual) {
    this.usual = usual;
  }

  /** Returns a client whose reads believe a 404 only if it is a catalog's error document. */
  static RESTClient checkedIn(RESTClient client) {
    return (RESTClient)
        Proxy.newProxyInstance(
            RESTClient.class.getClassLoader(),
            new Class<?>[] {RESTClient.class},
            (proxy, method, arguments) -> {
              for (int i = 0; method.getName().equals("get") && i < arguments.length; i++) {
                if (arguments[i] instanceof ErrorHandler usual) {
                  arguments[i] = new CatalogAnswers(usual);
                }
              }
              try {
                Object result = method.invoke(client, arguments);
                return result instanceof RESTClient other ? checkedIn(other) : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  @Override
  public ErrorResponse parseResponse(int code, String json) {
    return usual.parseResponse(code, json);
  }

  @Override
  public void accept(ErrorResponse error) {
    if (error.code() == 404 && (error.type() == null || error.type().equals(MADE_UP))) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "A request for the catalog got a 404 that is no Iceberg catalog's. If that lasts, check the URL.");
    }
    usual.accept(error);
  }
}
