package dev.deltaforge.server.http;

import io.javalin.http.Context;

/** What a route asks of its caller. Each role may do all that the ones before it may. */
public enum AccessRole {
  ANYONE,
  READ,
  WRITE,
  ADMIN;

  /** Returns the role of a request that has passed the access check. */
  public static AccessRole heldBy(Context request) {
    return request.attribute(AccessRole.class.getName()) instanceof AccessRole held ? held : ANYONE;
  }

  void grantTo(Context request) {
    request.attribute(AccessRole.class.getName(), this);
  }

  /** Returns the environment variable that holds this role's token. */
  public String variable() {
    // Setting DELTAFORGE_<ROLE>_TOKEN: a server's tokens, for `READ`, `WRITE` and `ADMIN`.
    return "DELTAFORGE_" + name() + "_TOKEN";
  }
}
