package dev.deltaforge.server.http;

/** What a route asks of its caller. Each role may do all that the ones before it may. */
public enum Role {
  ANYONE,
  READ,
  WRITE,
  ADMIN;

  /** Returns the environment variable that holds this role's token. */
  public String variable() {
    return "DELTAFORGE_" + name() + "_TOKEN";
  }
}
