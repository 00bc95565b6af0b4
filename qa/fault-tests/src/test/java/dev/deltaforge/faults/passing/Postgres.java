package dev.deltaforge.faults.passing;

import dev.deltaforge.faults.product.Shell;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A PostgreSQL server on a loopback port. It needs root, and Debian's package. */
record Postgres(Path data, int port) implements AutoCloseable {
  static final String PROGRAMS = "$(ls -d /usr/lib/postgresql/*/bin | tail -1)";

  void start() {
    Shell.run("install", "-d", "-o", "postgres", data);
    run("initdb -A trust -E UTF8 --no-locale --no-sync");
    run("pg_ctl -w -t 240 -l log -o '-F -h 127.0.0.1 -k . -p " + port + "' start");
  }

  String url() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres&sslmode=disable";
  }

  /** Returns each row as JSON, and none if there is no such table. */
  List<String> rows(String table) {
    String query = "SELECT row_to_json(t) FROM " + table + " t";
    return attempt("psql -At -h 127.0.0.1 -p " + port + " -c '" + query + "'")
        .out()
        .lines()
        .toList();
  }

  @Override
  public void close() {
    var unused = attempt("pg_ctl -m immediate stop");
  }

  private void run(String command) {
    var unused = attempt(command).output();
  }

  private Shell.Result attempt(String command) {
    String script = "cd $0 && PGDATA=$0 runuser -u postgres -- " + PROGRAMS + "/" + command;
    return Shell.attempt(Map.of(), "sh", "-c", script, data);
  }
}
